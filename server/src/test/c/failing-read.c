/* Preloaded into a JVM. While $READ_FAULT_FILE exists, it holds "MODE ERRNO INODE":
 *   open       each open of the inode fails
 *   read       each read of the inode fails
 *   transient  as read, until the next sync
 *   device     as read, and after the first failed read each sync fails too */
#define _GNU_SOURCE
#include <errno.h>
#include <linux/fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

/* The inode of the last injected error. */
static unsigned long failed_inode;

struct fault {
  char mode[16];
  int error_number;
  unsigned long inode;
};

static struct fault read_fault(void) {
  struct fault fault = {0};
  char text[64] = {0};
  int saved_errno = errno;
  int descriptor = syscall(SYS_openat, AT_FDCWD, getenv("READ_FAULT_FILE"), O_RDONLY);
  if (descriptor >= 0) {
    syscall(SYS_read, descriptor, text, sizeof text - 1);
    close(descriptor);
    sscanf(text, "%15s %d %lu", fault.mode, &fault.error_number, &fault.inode);
  }
  errno = saved_errno;
  return fault;
}

static int inject_error(int descriptor, int is_open) {
  struct fault fault = read_fault();
  struct stat status;
  if (fault.inode == 0 || is_open != (strcmp(fault.mode, "open") == 0) ||
      fstat(descriptor, &status) != 0 || status.st_ino != fault.inode) {
    return 0;
  }
  failed_inode = fault.inode;
  errno = fault.error_number;
  return 1;
}

static int run_sync(long syscall_number, int descriptor) {
  struct fault fault = read_fault();
  if (failed_inode == fault.inode && strcmp(fault.mode, "device") == 0) {
    errno = fault.error_number;
    return -1;
  }
  if (failed_inode == fault.inode && strcmp(fault.mode, "transient") == 0) {
    unlink(getenv("READ_FAULT_FILE"));
  }
  return syscall(syscall_number, descriptor);
}

int fsync(int descriptor) { return run_sync(SYS_fsync, descriptor); }

int fdatasync(int descriptor) { return run_sync(SYS_fdatasync, descriptor); }

int open64(const char *path, int flags, mode_t mode) {
  int descriptor = syscall(SYS_openat, AT_FDCWD, path, flags, mode);
  if (descriptor >= 0 && inject_error(descriptor, 1)) {
    close(descriptor);
    return -1;
  }
  return descriptor;
}

int open(const char *path, int flags, mode_t mode) { return open64(path, flags, mode); }

ssize_t read(int descriptor, void *buffer, size_t length) {
  return inject_error(descriptor, 0) ? -1 : syscall(SYS_read, descriptor, buffer, length);
}

ssize_t pread64(int descriptor, void *buffer, size_t length, off64_t offset) {
  return inject_error(descriptor, 0) ? -1 : syscall(SYS_pread64, descriptor, buffer, length, offset);
}

ssize_t pread(int descriptor, void *buffer, size_t length, off_t offset) {
  return pread64(descriptor, buffer, length, offset);
}

/* RocksDB's sequential reads. */
size_t fread_unlocked(void *buffer, size_t size, size_t count, FILE *stream) {
  return inject_error(fileno(stream), 0) ? 0 : fread(buffer, size, count, stream);
}

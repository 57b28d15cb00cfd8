/* Preloaded into a server: fsync and fdatasync fail with EIO while $FAILING_SYNC_FILE exists. */
#include <errno.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static int run_sync(long syscall_number, int descriptor) {
  if (access(getenv("FAILING_SYNC_FILE"), F_OK) == 0) {
    errno = EIO;
    return -1;
  }
  return syscall(syscall_number, descriptor);
}

int fsync(int descriptor) { return run_sync(SYS_fsync, descriptor); }

int fdatasync(int descriptor) { return run_sync(SYS_fdatasync, descriptor); }

/* Preloaded into a server: fsync and fdatasync fail with EIO while $FAILING_SYNC_FILE exists, and
 * block while $HANGING_SYNC_FILE does. */
#include <errno.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static int has_trigger_file(const char *variable) {
  const char *path = getenv(variable);
  return path != NULL && access(path, F_OK) == 0;
}

static int run_sync(long syscall_number, int descriptor) {
  while (has_trigger_file("HANGING_SYNC_FILE")) {
    usleep(10000);
  }
  if (has_trigger_file("FAILING_SYNC_FILE")) {
    errno = EIO;
    return -1;
  }
  return syscall(syscall_number, descriptor);
}

int fsync(int descriptor) { return run_sync(SYS_fsync, descriptor); }

int fdatasync(int descriptor) { return run_sync(SYS_fdatasync, descriptor); }

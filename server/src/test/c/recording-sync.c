/* Preloaded into a JVM. Replaces each sync of $STORE_DIRECTORY or of a file in it by lines in
 * $RECORD_DIRECTORY/events, from which the disk's content after a power loss follows:
 *   names NAME=INODE...      the directory's entries just before a sync
 *   directory NAME=INODE...  these entries are now durable
 *   file INODE COPY          the inode's durable content is now $RECORD_DIRECTORY/COPY */
#define _GNU_SOURCE
#include <dirent.h>
#include <fcntl.h>
#include <limits.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static int copy_count;

/* A hard link keeps the file system from reusing the inode's number. */
static void retain_inode(int directory, const char *name, unsigned long inode) {
  char path[PATH_MAX];
  snprintf(path, sizeof path, "%s/inode-%lu", getenv("RECORD_DIRECTORY"), inode);
  linkat(directory, name, AT_FDCWD, path, AT_SYMLINK_FOLLOW);
}

static void record_names(FILE *events, const char *kind) {
  DIR *directory = opendir(getenv("STORE_DIRECTORY"));
  fputs(kind, events);
  for (struct dirent *entry; (entry = readdir(directory)) != NULL;) {
    if (entry->d_type == DT_REG) {
      retain_inode(dirfd(directory), entry->d_name, entry->d_ino);
      fprintf(events, " %s=%lu", entry->d_name, entry->d_ino);
    }
  }
  fputs("\n", events);
  fflush(events);
  closedir(directory);
}

static void record_file(FILE *events, const char *descriptor_path) {
  char copy_path[PATH_MAX];
  struct stat status;
  snprintf(copy_path, sizeof copy_path, "%s/%d", getenv("RECORD_DIRECTORY"), ++copy_count);
  int source = open(descriptor_path, O_RDONLY);
  int copy = open(copy_path, O_WRONLY | O_CREAT | O_EXCL, 0600);
  if (fstat(source, &status) != 0 || sendfile(copy, source, NULL, status.st_size) < 0) {
    abort();
  }
  retain_inode(AT_FDCWD, descriptor_path, status.st_ino);
  fprintf(events, "file %lu %d\n", status.st_ino, copy_count);
  close(source);
  close(copy);
}

static int run_sync(long syscall_number, int descriptor) {
  char descriptor_path[32], path[PATH_MAX] = {0}, events_path[PATH_MAX];
  const char *store = getenv("STORE_DIRECTORY");
  snprintf(descriptor_path, sizeof descriptor_path, "/proc/self/fd/%d", descriptor);
  if (readlink(descriptor_path, path, sizeof path - 1) < 0 || strncmp(path, store, strlen(store)) != 0) {
    return syscall(syscall_number, descriptor);
  }
  snprintf(events_path, sizeof events_path, "%s/events", getenv("RECORD_DIRECTORY"));
  pthread_mutex_lock(&mutex);
  FILE *events = fopen(events_path, "a");
  record_names(events, "names");
  if (strcmp(path, store) == 0) {
    record_names(events, "directory");
  } else {
    record_file(events, descriptor_path);
  }
  fclose(events);
  pthread_mutex_unlock(&mutex);
  return 0;
}

int fsync(int descriptor) { return run_sync(SYS_fsync, descriptor); }

int fdatasync(int descriptor) { return run_sync(SYS_fdatasync, descriptor); }

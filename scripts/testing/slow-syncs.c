// Preloaded by `apart --syncs-take`, which defines MILLISECONDS. strace can delay a call too, but it
// also stops a new thread at every other call, which starves a fleet.
#include <sys/syscall.h>
#include <unistd.h>

int fsync(int file) {
  usleep(MILLISECONDS * 1000);
  return syscall(SYS_fsync, file);
}

int fdatasync(int file) {
  usleep(MILLISECONDS * 1000);
  return syscall(SYS_fdatasync, file);
}

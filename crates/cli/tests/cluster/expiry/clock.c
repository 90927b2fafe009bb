// Preloaded into a process. While the file $AHEAD exists, its wall clock is ahead by the number of
// seconds in that file, which may be negative.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

static long ahead(void) {
  char text[24] = {0};
  int file = open(getenv("AHEAD"), O_RDONLY | O_CLOEXEC);
  if (file < 0) return 0;
  long seconds = read(file, text, sizeof text - 1) > 0 ? atol(text) : 0;
  close(file);
  return seconds;
}

int clock_gettime(clockid_t clock, struct timespec *time) {
  static int (*real)(clockid_t, struct timespec *);
  if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
  int result = real(clock, time), before = errno;
  if (clock == CLOCK_REALTIME) time->tv_sec += ahead();
  errno = before;
  return result;
}

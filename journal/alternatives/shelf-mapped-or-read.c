// A reader takes six runs of 10 KiB from a ring of 256 MiB, as a worker does for each window.
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

enum { kRing = 256 << 20, kRun = 10 << 10, kTasks = 600 };

static double cpu_us(void) {
  struct timespec now;
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &now);
  return now.tv_sec * 1e6 + now.tv_nsec / 1e3;
}

int main(void) {
  static char copy[kRun];
  const int file = memfd_create("ring", 0);
  if (ftruncate(file, kRing) != 0) return 1;
  memset(mmap(0, kRing, PROT_WRITE, MAP_SHARED, file, 0), 1, kRing);
  const char* names[] = {"pread", "mapped", "mapped ahead"};
  for (int way = 0; way < 3; ++way) {
    const double before = cpu_us();
    const char* ring = mmap(0, kRing, PROT_READ, MAP_SHARED | (way == 2 ? MAP_POPULATE : 0), file, 0);
    const double start = cpu_us();
    for (int run = 0; run < 6 * kTasks; ++run) {
      const size_t at = random() % (kRing - kRun);
      if (way == 0 && pread(file, copy, kRun, at) != kRun) return 1;
      if (way != 0) memcpy(copy, ring + at, kRun);
      __asm__ volatile("" : : "r"(copy) : "memory");
    }
    printf("%s: %.0f us to map, %.1f us a task\n", names[way], start - before, (cpu_us() - start) / kTasks);
  }
}

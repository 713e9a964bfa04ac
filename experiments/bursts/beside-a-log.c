// What does a beat's append to the log cost, and how long do reads wait beside it? The ways take turns.
//   cc -O2 -pthread beside-a-log.c && ./a.out FOLDER KIB_A_BEAT
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

enum { MS = 1000000, PAGE = 4096, WAYS = 5, BEATS = 60, READ_PAGES = 16384 };
static const char *NAMES[WAYS] = {"no write", "page cache", "direct, 1 MiB", "direct, 256 KiB", "direct, 128 KiB"};
static const long PIECES[WAYS] = {0, 0, 1 << 20, 256 << 10, 128 << 10};
static volatile long longest_read;

static long by(int clock) {
  struct timespec t;
  clock_gettime(clock, &t);
  return t.tv_sec * 1000L * MS + t.tv_nsec;
}

static void *read_on(void *file) {
  for (char *page = aligned_alloc(PAGE, PAGE);; usleep(100)) {
    long began = by(CLOCK_MONOTONIC);
    if (pread((long)file, page, PAGE, (long)(rand() % READ_PAGES) * PAGE) != PAGE) abort();
    long took = by(CLOCK_MONOTONIC) - began;
    if (took > longest_read) longest_read = took;
  }
}

static void put(int file, char *bytes, long *at, long length) {
  if (length > 0 && pwrite(file, bytes, length, *at) != length) abort();
  *at += length;
}

static int by_size(const void *a, const void *b) { return (*(long *)a > *(long *)b) - (*(long *)a < *(long *)b); }

static double median(long *values) {
  qsort(values, BEATS, sizeof *values, by_size);
  return values[BEATS / 2] / 1e6;
}

int main(int argc, char **argv) {
  static long cpu[WAYS][BEATS], took[WAYS][BEATS], waits[WAYS][BEATS], size[WAYS];
  long bytes = atol(argv[2]) * 1024 + 123, at = 0;
  char *data = memset(aligned_alloc(PAGE, 8 << 20), 1, 8 << 20), name[8];
  int cached[WAYS], direct[WAYS];
  if (chdir(argv[1])) abort();
  long stored = open("stored", O_CREAT | O_RDWR | O_DIRECT, 0600);
  while (at < (long)READ_PAGES * PAGE) put(stored, data, &at, 1 << 20);
  unlink("stored");
  for (int way = 0; way < WAYS; way++) {
    sprintf(name, "log%d", way);
    cached[way] = open(name, O_CREAT | O_RDWR, 0600);
    direct[way] = open(name, O_RDWR | O_DIRECT);
    unlink(name);
  }
  pthread_t reader;
  pthread_create(&reader, 0, read_on, (void *)stored);
  for (int beat = 0; beat < BEATS; beat++) {
    for (int way = 0; way < WAYS; way++) {
      long began = by(CLOCK_MONOTONIC), used = by(CLOCK_THREAD_CPUTIME_ID), end = size[way] + bytes, *next = &size[way];
      longest_read = 0;
      if (PIECES[way]) put(cached[way], data, next, -*next & (PAGE - 1));
      while (PIECES[way] && end - *next >= PAGE) put(direct[way], data, next, end - *next > PIECES[way] ? PIECES[way] : (end - *next) & -PAGE);
      if (way) put(cached[way], data, next, end - *next), fdatasync(cached[way]);
      cpu[way][beat] = by(CLOCK_THREAD_CPUTIME_ID) - used;
      took[way][beat] = by(CLOCK_MONOTONIC) - began;
      usleep(2000);
      waits[way][beat] = longest_read;
      usleep(30000);
    }
  }
  for (int way = 0; way < WAYS; way++)
    printf("%-16s CPU %.2f ms, took %.2f ms, longest read %.2f ms\n", NAMES[way], median(cpu[way]), median(took[way]), median(waits[way]));
}

// How late is a server's work when a burst of writes shares its core?
//   cc -O2 -pthread beside-a-burst.c -lm && taskset -c CORE ./a.out LOAD WAY...
// The server has requests of 0.1 ms at random, for LOAD percent of the core. The burst is 12 ms in every 64.
// A WAY is "alone", "plain", or has any of: batch, long, short, ask, yield, nap, nice, idle.
#define _GNU_SOURCE
#include <math.h>
#include <pthread.h>
#include <sched.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

enum { MS = 1000000, MOST = 100000 };
static const char *way;
static volatile int ends;
static long bursts, burst_nanos, turns_per_ms;

static long now(void) {
  struct timespec t;
  clock_gettime(CLOCK_MONOTONIC, &t);
  return t.tv_sec * 1000L * MS + t.tv_nsec;
}

static void sleep_until(long at) {
  struct timespec t = {at / (1000L * MS), at % (1000L * MS)};
  if (at > now()) clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &t, 0);
}

static void work(double ms) {
  for (long i = ms * turns_per_ms; i > 0; i--) now();
}

static int has(const char *word) { return strstr(way, word) != 0; }

static void *burst(void *unused) {
  struct { uint32_t size, policy; uint64_t flags; int32_t nice; uint32_t priority; uint64_t slice, deadline, period; } attr = {
      sizeof attr, has("idle") ? SCHED_IDLE : has("batch") ? SCHED_BATCH : SCHED_OTHER, 0, has("nice") ? 10 : 0, 0,
      has("long") ? 20 * MS : has("short") ? MS / 10 : 0};
  if (syscall(SYS_sched_setattr, 0, &attr, 0)) perror("sched_setattr");
  prctl(PR_SET_TIMERSLACK, 1);
  for (long at = now(); !ends && !has("alone"); at += 64 * MS) {
    sleep_until(at);
    for (int step = 0; step < 48; step++) {
      struct timespec used;
      work(0.25);
      if (has("ask")) clock_gettime(CLOCK_THREAD_CPUTIME_ID, &used);
      if (has("yield")) sched_yield();
      if (has("nap")) sleep_until(now() + 20000);
    }
    bursts++;
    burst_nanos += now() - at;
  }
  return unused;
}

static int by_size(const void *a, const void *b) { return (*(long *)a > *(long *)b) - (*(long *)a < *(long *)b); }

int main(int argc, char **argv) {
  static long late[MOST];
  for (int i = 0; i < 50; i++) {
    long turns = 0;
    for (long end = now() + MS; now() < end;) turns++;
    if (turns > turns_per_ms) turns_per_ms = turns;
  }
  prctl(PR_SET_TIMERSLACK, 1);
  for (int i = 2; i < argc; i++) {
    pthread_t thread;
    int count = 0;
    way = argv[i];
    ends = bursts = burst_nanos = 0;
    pthread_create(&thread, 0, burst, 0);
    for (long at = now(), end = at + 3000L * MS; at < end; at -= log(1 - drand48()) * 10 * MS / atof(argv[1])) {
      sleep_until(at);
      work(0.1);
      late[count++] = now() - at;
    }
    ends = 1;
    pthread_join(thread, 0);
    qsort(late, count, sizeof *late, by_size);
    printf("%-18s p90 %5.2f ms, p99 %5.2f ms; a burst took %5.1f ms\n", way, late[count * 9 / 10] / 1e6, late[count * 99 / 100] / 1e6,
           bursts ? burst_nanos / 1e6 / bursts : 0);
  }
}

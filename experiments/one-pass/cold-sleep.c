// How much of its second-level cache a thread finds again after sleeps of several lengths.
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <time.h>

enum { LINE = 64, LINES = 6400, HUGE_PAGE = 2 << 20, KINDS = 9, ROUNDS = 10, TRIES = 60 };

// So many sleeps of so many microseconds come before each walk.
static const int SLEEPS[KINDS][2] = {{0, 0},   {1, 50},   {1, 100}, {1, 150}, {1, 250},
                                     {1, 600}, {1, 2000}, {4, 140}, {6, 90}};

static double cpu_micros(void) {
  struct timespec now;
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now);
  return now.tv_sec * 1e6 + now.tv_nsec / 1e3;
}

// Each line points to the next, in random order.
static char *chain(void) {
  char *memory = aligned_alloc(HUGE_PAGE, HUGE_PAGE);
  madvise(memory, HUGE_PAGE, MADV_HUGEPAGE);
  static int order[LINES];
  for (int i = 0; i < LINES; i++) {
    int other = rand() % (i + 1);
    order[i] = order[other];
    order[other] = i;
  }
  for (int i = 0; i < LINES; i++) {
    *(char **)(memory + LINE * order[i]) = memory + LINE * order[(i + 1) % LINES];
  }
  return memory;
}

int main(void) {
  prctl(PR_SET_TIMERSLACK, 1000);
  char *line = chain();
  double sleeping[KINDS] = {0}, walking[KINDS] = {0};
  for (int turn = 0; turn < ROUNDS * KINDS * TRIES; turn++) {
    int kind = turn / TRIES % KINDS;
    double began = cpu_micros();
    for (int i = 0; i < SLEEPS[kind][0]; i++) {
      nanosleep(&(struct timespec){0, SLEEPS[kind][1] * 1000}, NULL);
    }
    double woke = cpu_micros();
    for (int i = 0; i < LINES; i++) {
      line = *(char **)line;
    }
    walking[kind] += cpu_micros() - woke;
    sleeping[kind] += woke - began;
  }
  for (int kind = 0; kind < KINDS; kind++) {
    printf("%d x %d us: the sleeps cost %.1f us, and the walk %.1f\n", SLEEPS[kind][0],
           SLEEPS[kind][1], sleeping[kind] / ROUNDS / TRIES, walking[kind] / ROUNDS / TRIES);
  }
  return line == NULL;
}

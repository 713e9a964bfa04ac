// Freezes threads of a process now and then, as a host does when it withholds a core.
//   stall PID PREFIX LEAST_MS MOST_MS PERCENT SECONDS SEED
// Each thread whose name starts with PREFIX is frozen by itself, for PERCENT of the time. The prefix "all" freezes the whole process at once.
#define _GNU_SOURCE
#include <dirent.h>
#include <math.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ptrace.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

static double least, most, share, seconds;

static void freeze_thread(pid_t thread, double millis) {
  int status;
  if (ptrace(PTRACE_SEIZE, thread, 0, 0)) perror("ptrace"), exit(1);
  ptrace(PTRACE_INTERRUPT, thread, 0, 0);
  waitpid(thread, &status, __WALL);
  usleep(millis * 1000);
  // A signal that was on its way, such as the JVM's own SIGSEGV, must still arrive.
  ptrace(PTRACE_DETACH, thread, 0, (long)(status >> 16 ? 0 : WSTOPSIG(status)));
}

static void freeze_process(pid_t process, double millis) {
  if (kill(process, SIGSTOP)) perror("kill"), exit(1);
  usleep(millis * 1000);
  kill(process, SIGCONT);
}

static void keep_freezing(void (*freeze)(pid_t, double), pid_t target, long seed) {
  srand48(seed);
  // Lengths are even on a logarithmic scale, so short stalls are the more common.
  double mean = most > least ? (most - least) / log(most / least) : least;
  for (time_t end = time(0) + seconds; time(0) < end;) {
    usleep(fmin(-log(1 - drand48()) * mean * (1 / share - 1) * 1000, seconds * 1e6));
    freeze(target, least * pow(most / least, drand48()));
  }
}

int main(int argc, char **argv) {
  if (argc != 8) return fputs("usage: stall PID PREFIX LEAST_MS MOST_MS PERCENT SECONDS SEED\n", stderr), 2;
  least = atof(argv[3]), most = atof(argv[4]), share = atof(argv[5]) / 100, seconds = atof(argv[6]);
  long seed = atol(argv[7]) * 1000;
  if (!strcmp(argv[2], "all")) return keep_freezing(freeze_process, atoi(argv[1]), seed), 0;
  char path[512], name[32];
  snprintf(path, sizeof path, "/proc/%s/task", argv[1]);
  DIR *threads = opendir(path);
  if (!threads) return perror(path), 1;
  for (struct dirent *thread; (thread = readdir(threads));) {
    snprintf(path, sizeof path, "/proc/%s/task/%s/comm", argv[1], thread->d_name);
    FILE *file = fopen(path, "r");
    if (!file) continue;
    int matches = fgets(name, sizeof name, file) && !strncmp(name, argv[2], strlen(argv[2]));
    fclose(file);
    if (matches && (seed++, !fork())) return keep_freezing(freeze_thread, atoi(thread->d_name), seed), 0;
  }
  while (wait(0) > 0) {}
}

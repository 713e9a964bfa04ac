// What six random reads of a file larger than memory cost, by five ways of making them.
// Usage: cold-reads FILE MODE THREADS
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

enum { READS = 6, PAGE = 4096, RECORD = 200 };
static char *map, mode;
static long pages, done;
static int buffered, direct;

static void submit_and_wait(aio_context_t context, long *at, char *buffer) {
  struct iocb blocks[READS] = {0}, *list[READS];
  struct io_event events[READS];
  for (int i = 0; i < READS; i++) {
    blocks[i] = (struct iocb){.aio_fildes = direct, .aio_buf = (long)buffer + PAGE * i,
                              .aio_nbytes = PAGE, .aio_offset = at[i]};
    list[i] = &blocks[i];
  }
  if (syscall(SYS_io_submit, context, READS, list) != READS ||
      syscall(SYS_io_getevents, context, READS, READS, events, 0) != READS || events[0].res != PAGE) {
    perror("aio");
    exit(1);
  }
}

static void *run(void *number) {
  unsigned short seed[3] = {(long)number, time(0), getpid()};
  char *buffer = aligned_alloc(PAGE, READS * PAGE);
  aio_context_t context = 0;
  syscall(SYS_io_setup, 16, &context);
  volatile char sink;
  for (;; __sync_fetch_and_add(&done, 1)) {
    long at[READS];
    for (int i = 0; i < READS; i++) {
      at[i] = nrand48(seed) % pages * PAGE;
      if (mode == 'm') madvise(map + at[i], PAGE, MADV_WILLNEED);
      if (mode == 'w') posix_fadvise(buffered, at[i], PAGE, POSIX_FADV_WILLNEED);
    }
    if (mode == 'a') submit_and_wait(context, at, buffer);
    for (int i = READS - 1; i >= 0; i--) {
      if (mode == 'f' || mode == 'm') sink = map[at[i]];
      if (mode == 'p' || mode == 'w') sink = pread(buffered, buffer, RECORD, at[i]);
    }
  }
}

static double cpu_micros(void) {
  struct timespec now;
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &now);
  return now.tv_sec * 1e6 + now.tv_nsec / 1e3;
}

int main(int count, char **args) {
  if (count != 4) return 2;
  mode = args[2][0];
  buffered = open(args[1], O_RDONLY);
  direct = open(args[1], O_RDONLY | O_DIRECT);
  struct stat file;
  fstat(buffered, &file);
  pages = file.st_size / PAGE;
  map = mmap(0, file.st_size, PROT_READ, MAP_SHARED, buffered, 0);
  madvise(map, file.st_size, MADV_RANDOM);
  posix_fadvise(buffered, 0, 0, POSIX_FADV_RANDOM);
  pthread_t thread;
  for (long i = 0; i < atoi(args[3]); i++) pthread_create(&thread, 0, run, (void *)i);
  sleep(2);
  long before = done;
  double cpu = cpu_micros();
  sleep(2);
  printf("%.1f us of CPU for six reads\n", (cpu_micros() - cpu) / (done - before));
}

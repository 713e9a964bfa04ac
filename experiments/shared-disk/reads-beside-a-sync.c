// Direct reads of 4 KiB at 2,500 a second on each of three threads, while a fourth syncs 512 MiB.
// See journal/disk-stalls.md.
// Usage: reads-beside-a-sync FOLDER block|nowait|realtime|nowait+realtime|gentle
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
enum { READS = 6000, THREADS = 3, DEPTH = 64, FILE_MIB = 128 };
static const double GAP = 400e-6;
static double took[THREADS * READS];
static int file, nowait, realtime, again;
static double now(void) { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec + t.tv_nsec / 1e9; }
static void *reader(void *number) {
  double *own = took + (long)number * READS, start = now();
  aio_context_t ring = 0;
  syscall(SYS_io_setup, DEPTH, &ring);
  char *page = aligned_alloc(4096, 4096);
  int next = 0, done = 0, flying = 0, retries[DEPTH], retrying = 0;
  while (done < READS) {
    while (flying < DEPTH && (retrying || (next < READS && start + next * GAP < now()))) {
      struct iocb read = {.aio_data = retrying ? retries[--retrying] : next++, .aio_fildes = file, .aio_buf = (long)page, .aio_nbytes = 4096,
          .aio_offset = 4096L * (random() % (FILE_MIB * 256)), .aio_rw_flags = nowait ? RWF_NOWAIT : 0,
          .aio_flags = realtime ? IOCB_FLAG_IOPRIO : 0, .aio_reqprio = realtime ? 1 << 13 : 0}, *list = &read;
      if (syscall(SYS_io_submit, ring, 1, &list) != 1) { perror("io_submit"); exit(1); }
      flying++;
    }
    usleep(200);
    struct io_event events[DEPTH];
    for (int n = syscall(SYS_io_getevents, ring, 0, DEPTH, events, &(struct timespec){0}); n--; flying--) {
      if (events[n].res == -EAGAIN) retries[retrying++] = events[n].data, again++;
      else own[events[n].data] = now() - start - events[n].data * GAP, done++;
    }
  }
  return 0;
}
static int ascending(const void *a, const void *b) { return (*(double *)a > *(double *)b) - (*(double *)a < *(double *)b); }
int main(int, char **words) {
  nowait = !!strstr(words[2], "nowait"), realtime = !!strstr(words[2], "realtime");
  char *mib = memset(aligned_alloc(4096, 1 << 20), 7, 1 << 20);
  file = open(words[1], O_TMPFILE | O_RDWR | O_DIRECT, 0600);
  int other = open(words[1], O_TMPFILE | O_RDWR, 0600);
  for (int i = 0; i < FILE_MIB; i++) write(file, mib, 1 << 20);
  for (int i = 0; i < 512; i++) write(other, mib, 1 << 20);
  pthread_t threads[THREADS];
  for (long i = 0; i < THREADS; i++) pthread_create(threads + i, 0, reader, (void *)i);
  usleep(300000);
  double began = now();
  for (long i = 0; strstr(words[2], "gentle") && i < 512; i++)
    sync_file_range(other, i << 20, 1 << 20, SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER);
  fdatasync(other);
  double synced = now() - began;
  for (int i = 0; i < THREADS; i++) pthread_join(threads[i], 0);
  int all = THREADS * READS, late = 0;
  qsort(took, all, sizeof *took, ascending);
  for (int i = 0; i < all; i++) late += took[i] > .015;
  printf("%s: sync %.0f ms, p50 %.1f ms, p99 %.1f ms, %d over 15 ms, %d tried again\n", words[2], synced * 1e3, took[all / 2] * 1e3, took[all * 99 / 100] * 1e3, late, again);
}

// no-wait FILE, of 50 MiB or more: overfills the device's queue with direct reads, without and with RWF_NOWAIT.
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

enum { READS = 700, BYTES = 128 << 10 };

int main(int count, char **arguments) {
  static struct iocb reads[READS], *list[READS];
  static struct io_event events[READS];
  int file = open(arguments[1], O_RDONLY | O_DIRECT);
  char *memory = memset(aligned_alloc(4096, READS * BYTES), 1, READS * BYTES);
  for (int flags = 0; flags <= RWF_NOWAIT; flags += RWF_NOWAIT) {
    aio_context_t context = 0;
    syscall(SYS_io_setup, READS, &context);
    for (int i = 0; i < READS; i++) {
      reads[i] = (struct iocb){.aio_fildes = file, .aio_buf = (long)memory + i * BYTES, .aio_nbytes = BYTES,
                               .aio_offset = rand() % 200 * 2 * BYTES, .aio_rw_flags = flags};
      list[i] = &reads[i];
    }
    struct rusage before, after;
    getrusage(RUSAGE_SELF, &before);
    long started = syscall(SYS_io_submit, context, READS, list);
    getrusage(RUSAGE_SELF, &after);
    syscall(SYS_io_getevents, context, started, started, events, NULL);
    int failed = 0;
    for (int i = 0; i < started; i++) failed += events[i].res < 0;
    printf("flags %d: started %ld, slept %ld times, %d failed\n", flags, started, after.ru_nvcsw - before.ru_nvcsw, failed);
  }
}

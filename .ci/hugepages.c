// Preloaded into a scratch server, puts its shared memory on huge pages, which a new backend then maps with a few page faults
// in place of hundreds. PostgreSQL's own huge_pages would need a setting of the whole machine. See journal/ci-time.md.
#define _GNU_SOURCE
#include <stdint.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

enum {
  huge = 2 << 20,
  most = 256 << 20, // all of it is filled at once
  collapse = 25,    // MADV_COLLAPSE, of Linux 6.1
};

static char *kernel_mmap(void *at, size_t size, int protection, int flags, int file, off_t offset) {
  return (char *)syscall(SYS_mmap, at, size, protection, flags, file, offset);
}

void *mmap(void *at, size_t size, int protection, int flags, int file, off_t offset) {
  if (at || size < huge || size > most || flags != (MAP_SHARED | MAP_ANONYMOUS))
    return kernel_mmap(at, size, protection, flags, file, offset);

  char *room = kernel_mmap(NULL, size + huge, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (room == MAP_FAILED) return room;
  char *aligned = kernel_mmap(room + -(uintptr_t)room % huge, size, protection, flags | MAP_FIXED, file, offset);
  if (aligned == MAP_FAILED) return aligned;
  for (size_t i = 0; i < size; i += huge) aligned[i] = 0; // a range without any page would be skipped
  madvise(aligned, size - size % huge, collapse);         // if this fails, the pages stay small
  return aligned;
}

// LD_PRELOAD library that fails every lock of a byte range, as NFS without lockd does.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <sys/syscall.h>
#include <unistd.h>

int fcntl(int descriptor, int command, ...) {
  if (command == F_OFD_SETLK || command == F_OFD_GETLK) return errno = ENOLCK, -1;
  va_list arguments;
  va_start(arguments, command);
  void* argument = va_arg(arguments, void*);
  va_end(arguments);
  return syscall(SYS_fcntl, descriptor, command, argument);
}

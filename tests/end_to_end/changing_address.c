// Preloaded into a worker, it resolves the host name "peer" to 127.0.0.3 once the file $MOVED_PATH
// exists, and to 127.0.0.2 before that.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int getaddrinfo(const char* host, const char* service, const struct addrinfo* hints,
                struct addrinfo** results) {
  __typeof__(getaddrinfo)* resolve = dlsym(RTLD_NEXT, "getaddrinfo");
  if (host != NULL && strcmp(host, "peer") == 0) {
    host = access(getenv("MOVED_PATH"), F_OK) == 0 ? "127.0.0.3" : "127.0.0.2";
  }
  return resolve(host, service, hints, results);
}

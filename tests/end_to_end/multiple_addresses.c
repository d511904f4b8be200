// Preloaded into a worker, it resolves the host name "workers" to 127.0.0.2 and 127.0.0.3. As the
// system's resolver does with a machine's own address, it puts $OWN_HOST first.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <stdlib.h>
#include <string.h>

int getaddrinfo(const char* host, const char* service, const struct addrinfo* hints,
                struct addrinfo** results) {
  __typeof__(getaddrinfo)* resolve = dlsym(RTLD_NEXT, "getaddrinfo");
  if (host == NULL || strcmp(host, "workers") != 0) return resolve(host, service, hints, results);
  const char* own_host = getenv("OWN_HOST");
  const char* other_host = strcmp(own_host, "127.0.0.2") == 0 ? "127.0.0.3" : "127.0.0.2";
  const int error = resolve(own_host, service, hints, results);
  return error != 0 ? error : resolve(other_host, service, hints, &(*results)->ai_next);
}

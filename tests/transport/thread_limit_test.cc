#include <pthread.h>

#include <asio/co_spawn.hpp>

#include "support/expect_error.h"
#include "transport/socket.h"

namespace farpipe {
namespace {

// Callers retry after an Error, and end the process after any other exception.
TEST(ThreadLimitTest, LookupWithoutAThreadThrowsError) {
  asio::io_context io_context;
  asio::co_spawn(io_context, ResolveAddress({"localhost", 1}),
                 [](const std::exception_ptr& exception, const auto& /*endpoints*/) {
                   if (exception) std::rethrow_exception(exception);
                 });
  pthread_attr_t attributes;
  pthread_getattr_default_np(&attributes);
  size_t stack_size_bytes = 0;
  pthread_attr_getstacksize(&attributes, &stack_size_bytes);
  const auto set_default_stack_size = [&](size_t size_bytes) {
    pthread_attr_setstacksize(&attributes, size_bytes);
    pthread_setattr_default_np(&attributes);
  };
  set_default_stack_size(size_t{1} << 60);
  EXPECT_ERROR(Error, io_context.run(), "cannot create a thread to resolve localhost");
  set_default_stack_size(stack_size_bytes);
  pthread_attr_destroy(&attributes);
}

}  // namespace
}  // namespace farpipe

farpipe_add_library(transport farpipe_stage OpenSSL::SSL)
# Asio 1.22 does not detect libstdc++'s coroutines under Clang.
target_compile_definitions(farpipe_transport PUBLIC ASIO_HAS_CO_AWAIT=1 ASIO_HAS_STD_COROUTINE=1)
# Its detection of aligned_alloc depends on the order of includes, so one file could free with
# free() what another allocated with new.
target_compile_definitions(farpipe_transport PUBLIC ASIO_HAS_STD_ALIGNED_ALLOC=1)

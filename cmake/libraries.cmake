# The static libraries that several directories use.
find_library(ZLIB_LIBRARY libz.a REQUIRED)
find_library(ZSTD_LIBRARY libzstd.a REQUIRED)
set(OPENSSL_USE_STATIC_LIBS ON)
find_package(OpenSSL 3 REQUIRED)
# Debian 13's OpenSSL needs zstd, which CMake would link dynamically.
foreach(target OpenSSL::Crypto OpenSSL::SSL)
  get_property(libraries TARGET ${target} PROPERTY INTERFACE_LINK_LIBRARIES)
  list(TRANSFORM libraries REPLACE "^zstd$" ${ZSTD_LIBRARY})
  set_property(TARGET ${target} PROPERTY INTERFACE_LINK_LIBRARIES ${libraries})
endforeach()

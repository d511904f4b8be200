option(FARPIPE_BUILD_TESTS "Configure the tests and benchmarks" ON)
set(FARPIPE_SANITIZERS "" CACHE STRING "Value of -fsanitize=, for example address,undefined")

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)

find_program(CCACHE_PROGRAM ccache)
if(CCACHE_PROGRAM)
  set(CMAKE_CXX_COMPILER_LAUNCHER ${CCACHE_PROGRAM})
endif()

# Implicit FMA contraction would make results depend on the compiler and the instruction set.
add_compile_options(-ffp-contract=off -fno-math-errno -Wall -Wextra -Wno-missing-field-initializers)
if(FARPIPE_SANITIZERS)
  add_compile_options(-fsanitize=${FARPIPE_SANITIZERS} -fno-sanitize-recover=all -g1)
  add_link_options(-fsanitize=${FARPIPE_SANITIZERS})
endif()

# Lets the tests find the loadable modules. DT_RPATH, unlike DT_RUNPATH, also applies to a
# module's dependencies and to the sanitizers' dlopen.
set(CMAKE_BUILD_RPATH ${PROJECT_BINARY_DIR})
add_link_options(LINKER:--disable-new-dtags)

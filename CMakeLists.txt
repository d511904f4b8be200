cmake_minimum_required(VERSION 3.22)
project(farpipe VERSION 0.4.0 LANGUAGES CXX)

include(cmake/options.cmake)
include(cmake/libraries.cmake)
include(cmake/targets.cmake)

# Each library depends only on those before it.
foreach(directory base objects kernels optimizer model codec data config stage store archive fork audit
                  trainer protocol simulation transport status client monitor worker launcher planner inference cli)
  if(EXISTS ${PROJECT_SOURCE_DIR}/src/${directory}/CMakeLists.txt)
    add_subdirectory(src/${directory})
  endif()
endforeach()

include(cmake/packaging.cmake)

if(FARPIPE_BUILD_TESTS)
  enable_testing()
  find_package(GTest REQUIRED)
  include(GoogleTest)
  file(GLOB test_lists CONFIGURE_DEPENDS tests/*/CMakeLists.txt benchmarks/*/CMakeLists.txt)
  foreach(test_list ${test_lists})
    cmake_path(GET test_list PARENT_PATH test_directory)
    add_subdirectory(${test_directory})
  endforeach()
endif()

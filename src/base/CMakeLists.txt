# fmt_library.cc takes the place of fmt's library.
find_package(Threads REQUIRED)
find_library(XXHASH_LIBRARY libxxhash.a REQUIRED)
farpipe_add_library(base Threads::Threads ${XXHASH_LIBRARY} ${CMAKE_DL_LIBS})
set_source_files_properties(digest_avx2.cc PROPERTIES COMPILE_OPTIONS -mavx2)

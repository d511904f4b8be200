find_package(fmt REQUIRED)
find_package(Threads REQUIRED)
find_library(XXHASH_LIBRARY libxxhash.a REQUIRED)
# Debian has no static fmt. Its shared library halves the compile time of builds that are not packaged.
set(fmt_target $<IF:$<BOOL:${FARPIPE_SANITIZERS}>,fmt::fmt,fmt::fmt-header-only>)
farpipe_add_library(base ${fmt_target} Threads::Threads ${XXHASH_LIBRARY})
set_source_files_properties(digest_avx2.cc PROPERTIES COMPILE_OPTIONS -mavx2)

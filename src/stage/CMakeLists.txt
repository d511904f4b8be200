find_library(ZSTD_LIBRARY libzstd.a REQUIRED)
farpipe_add_library(stage farpipe_config farpipe_data ${ZSTD_LIBRARY})

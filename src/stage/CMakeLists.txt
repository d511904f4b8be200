farpipe_add_library(stage farpipe_config farpipe_data ${ZSTD_LIBRARY})

find_library(ZSTD_LIBRARY libzstd.a REQUIRED)
farpipe_add_library(stage farpipe_codec farpipe_data farpipe_model farpipe_optimizer ${ZSTD_LIBRARY})

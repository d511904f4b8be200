farpipe_add_test(codec farpipe_codec)

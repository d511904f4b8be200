farpipe_add_test(base farpipe_base)

farpipe_add_test(store test_support)

farpipe_add_test(model farpipe_model)

# A11: `launch` fails under a directory whose name is not UTF-8

**Found by** an independent model's test.

**How it showed.** The workers found no token files, although `train` did.

**Cause.** They read `resolved_config.toml`, and TOML has only UTF-8 strings, so the library transcoded the path.

**Fix.** `launch` and `plan --output` refuse such a data path before they write anything, and name the cause and a remedy. A private escape syntax was rejected, because it would change the meaning of valid files.

**Test.** `test_launch_names_a_data_path_that_is_not_utf8`, which also applies the remedy.

# T201: A URL names a local directory

**Found by** an independent model's test. `--output s3://bucket/x` exited with 0 and wrote `./s3:/bucket/x`.

**Options.** A check in each command would miss later options. `main` instead adds it to every option and positional argument, except a
list of those that take text. Settings are checked where relative paths are resolved.

**The rule.** A first component that starts with a letter and ends with a colon is a scheme. Requiring `://` would miss `dbfs:/data`, and
`s3:/bucket`, to which `pathlib` reduces a URL. The message omits the rest, which may hold credentials.

**Tests.** `test_urls.py` takes the options from `--help`.

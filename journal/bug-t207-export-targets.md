# T207: Exports to new volumes and bucket mounts

**Found by** an independent model's tests.

**Fix.** `lost+found` does not count as content of the output directory, and `prepare` skips it among its inputs. The export's files are
written without `rename`, with `config.json` last.

**Options.** Always writing in place would give up that a directory appears only when it is complete. Copying after a failed rename would
upload the weights twice. So the export first renames an empty directory, and writes in place only if that fails.

**Tests.** `test_export_directories.py`, whose bucket is a preloaded library.

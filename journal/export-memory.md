# Exporting one stage at a time

`export` fetched all states at once, so that a running job could not delete one meanwhile. For the 1.3B job that is the weights and the moments of all stages.

It now writes the safetensors header from the definition, and then fetches, writes and frees each stage in turn. The file is still written from start
to end, as bucket mounts need. Its tensors are now in the order of the stages, which changes no digest.

A cluster's lease holds the step throughout. A directory has no lease, and a tiny run can commit many times a second. So states below 128 MiB in all are still
fetched at once, and an export whose newest step is deleted starts again, up to twice.

For SmolLM2-135M in four stages, the peak is 660 MiB. Loading all states took 1,510.

## Behaviour in 0.4.0

These commands read the newest commit, or the one that `--step` names, and the run may still be going. They accept an
output directory, state directories that together cover every stage, an archive, or a worker's address with `--secret-file`.
`evaluate` and `generate` hold the states of all stages in memory. From an archive, and for a directory's newest step, they hold one at a time, as `export` always does, unless all together have less than 128 MiB.

`export` writes the weights, `config.json` and the run's tokenizer, including a checkpoint's chat template. `--dtype bf16`
halves the size. The directory is closed to other users; `chmod -R o+rX` shares it. It appears only when it is complete and
on disk. In an existing directory that cannot be replaced, such as a mount point, and on a file system without `rename`, such
as a mounted bucket, `config.json` appears last. The directory may contain `lost+found`.

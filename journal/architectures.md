# Architectures and checkpoints

## Problem

Release 0.1.0 had one architecture. It expanded grouped heads on import, refused biases and scaled rotary positions, and loaded
anything with Llama's tensor names as Llama: Granite, SmolLM3, Ernie, Helium and Mistral with a window trained with a wrong loss.
Shapes were stated three times: in the list of tensors, in positional reads by the layers, and in the activation sizes.

## Decisions

**One table.** `ListTensors` has a row per module. Layers look their parameters up by module, and the activation sizes, the operation
count, the state, the sums, import and export iterate over the list. New rows are absent by default, so old states keep their order.

**Document masks are segments.** The options were a per-query first key inside the kernels, with skipped tiles, or one kernel call per
document. The second needs no change to any kernel, computes no masked tile, and worked in int8 without a line of its own. It pads each
document to tiles of 64 queries, so the first could win for documents of a few tokens; it was not built. Positions are not reset, which
is the same function because rotary scores depend only on distances. The end token belongs to the document that it ends, so no later token
sees it, and `generate` and the exported tokenizer do not prepend it to a text.

**Grouped heads.** A backward task per key-value head would leave 2 to 8 tasks per sequence. Tasks stay per query head; each keeps its fp32
key and value gradients, and the last to finish in a group adds them in head order. A group of one is the old code, bit for bit.

**A bias gradient is a product** with a column of ones, so it stays inside `Linear` and uses the factor that is already stored.

**QK-norm** reuses the RMSNorm kernels on rows of one head. It rounds to bf16 twice more than a fused kernel would, and costs 1% (below),
so none was written.

**Import is an allowlist.** Comparing known keys cannot find a model whose difference is in its code, as with Ernie's and Helium's interleaved
rotation. Each accepted `model_type` has transformers' defaults for absent keys, and a test against transformers. Weights without a
`config.json` remain accepted, since `[model]` is then the only description, but a missing head is no longer taken for a tied one.

**`z_loss` and `mask_documents` are off.** Both change what a run optimizes, and the second also its validation loss, so turning them on would
make losses incomparable with the baselines. Their effect on the loss of a full run was not measured.

## Cost of each feature by itself

`benchmarks/model_features.py`: one step of 16 microbatches of fenmark's shapes in bf16, start-up and update included, one thread each, with
documents of 256 tokens on average. A single run on an otherwise idle AMD EPYC that is about five times slower per core than Zen 5:

| feature | seconds | against none |
| --- | --- | --- |
| none | 85.8 | |
| 2 key-value heads of 8 | 77.3 | 0.90 |
| QK-norm | 86.7 | 1.01 |
| attention biases | 86.8 | 1.01 |
| z-loss | 85.7 | 1.00 |
| document mask | 64.4 | 0.75 |

The other five runs of that benchmark, all three of 0.1.0 among them, exceeded a timeout that was chosen for Zen 5, and gave no figure.
Without any feature, a step of 8 microbatches took 17.0, 15.4 and 15.2 CPU seconds in 0.1.0, and 20.3, 15.0 and 14.3 after this change, side by side on
a heavily loaded Zen 5. That shows no slowdown, but could not resolve one of a few percent. The kernels and their calls are the same.

## Accuracy

| comparison | bf16 | int8 |
| --- | --- | --- |
| Loss of nine random checkpoints against transformers in fp32, worst | 0.034% | 0.079% |
| Loss of four layers of Qwen3-0.6B's shapes with random weights, 1,024 tokens | 0.001% | |
| Gradient of any tensor against PyTorch in fp64, with the new features | below 2% | 3.1% at worst, a key bias |

## Generation

0.1.0 had a key-value cache, but ran the training kernel on it: each token packed every head's keys and values again, and recomputed up to 64
queries. It also packed each projector twice per token and sorted the vocabulary. A kernel for one query now reads the cache in place. Its
rounding differs from the training kernel's; keeping equal bits would need a transposed cache and a serial sum of the weights, for no gain to users.

A model of 30 layers of width 576 with 9 heads and a vocabulary of 49,152, in bf16, after a prompt of 9,000 characters. One thread on a heavily loaded
Zen 5, both versions side by side, as the CPU time of 257 tokens minus that of 1:

| | ms per token, three runs | attention's samples in a profile |
| --- | --- | --- |
| 0.1.0 | 94, 94, 128 | about 9,400 |
| reading the cache in place | 88, 52, 70 | 4,100 |

The new kernel reads about 6 GB/s there, and the weights' product 8. The packed projectors and the partial sort were not timed by themselves.

With a short context, 75% of the time is the one-row product. It looked slow at 6 to 9 GB/s, but a plain read of the same weights reached only 5 to
10 GB/s on the same loaded machine, with or without prefetching or four streams, so it was left alone.

Start-up reads and hashes whole states, optimizer moments included. One of the three hashes ran on one thread, and now runs per stage. Still open:
the whole states stay in memory, so an export needs two to three times the size of the fp32 weights.

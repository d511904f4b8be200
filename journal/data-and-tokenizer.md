# Sampling, the data digest, and where the tokenizer lives

Timings are from a shared 32-core Zen 5 virtual machine under load.

## Sampling without stored state

A microbatch must depend only on seed, step and index, or a crash could lose the data position.

| option | why not, or why |
| --- | --- |
| Sequential reading | The benchmark corpus is in source order (dictionary, documentation, C), so the distribution would shift during a run |
| Independent random offsets | 400 steps take 52M of 59M tokens. Drawn with replacement, a third of them would be repeats (by arithmetic: 1 - (1 - e^-0.88) / 0.88) |
| A shuffled index array | 8 bytes per window, rebuilt at each start: 4 GB for 10^12 tokens |
| **A keyed Feistel permutation with cycle walking** | No memory, and no repeat within an epoch |

Validation uses a golden-ratio stride, because a run reads only a prefix of its windows (64 of about
300) and that prefix must cover all sources. Any 16 first windows reach every tenth of the data.

The digest covers tokens widened to `int32` in fixed blocks, not file bytes, so that re-sharding or
converting keeps the run ID. The vocabulary check needs the same pass. Both take under 0.33 s for
240M cached tokens. The full read at each start was later replaced by a stored index
([token-integrity.md](token-integrity.md)).

## One file for workers

The plan was to link everything statically. Debian has no static SentencePiece.

| option | result |
| --- | --- |
| Link it dynamically | Every worker needs two more files, for code that it never calls |
| Build it from source | `make` would need a download outside the distribution |
| **A module loaded on first use** | 30 lines. The executable needs only libc, libm, libstdc++ and libgcc_s |

Two things went wrong in packaging. CMake pads a build-tree RPATH with empty entries so that it can
rewrite it at install time (`build:::`), and the loader reads those as the current directory; the
executable is now built with its final RPATH. `dpkg-shlibdeps` listed `libsentencepiece0` although it
is bundled, also with a private directory declared, so the dependencies are stated directly. The .deb
and the tarball were run in a `debootstrap --variant=minbase` root: `prepare`, a 24-worker `launch`
and `generate`.

## Lossless text

- SentencePiece's defaults normalize Unicode and collapse whitespace; both are off.
- It decodes a literal U+2581 as a space, so that character is emitted as byte tokens.
- Models such as Llama's prepend a space to each call, which would insert one at every passage cut.
  A continuation is encoded after a private-use character whose tokens are then dropped.
- `character_coverage` cannot go below 0.98, and training fails if the covered characters outnumber
  the vocabulary. Rare characters are masked in the sample instead, and fall back to bytes.
- Feeding files as people save them showed that CR line ends changed the tokens. They now become LF.
  A `.json` file of JSON Lines would have been read as prose, and is now parsed.

Encoding runs at 1.2 to 1.7 MB/s per core, nearly all of it in SentencePiece's byte-pair encoder, and
reached 50 MB/s on 32 shared cores. A cache of encoded words should be several times faster, but is
exact only for some models, and `prepare` runs once per corpus; it was not built at first
([prepare-inputs.md](prepare-inputs.md) has it).

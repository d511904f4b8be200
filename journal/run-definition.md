# A run outlives releases

## Problem

In 0.1.0 the run ID was the hash of one line per setting, and a state's tensor offsets followed from formatting
those lines again. So:

- Any new setting changed every ID, and a new default changed the run of a configuration that left it unset.
- The first line held the kernels' fingerprint. Adding a kernel made every stored run "another version".
- Parsing dropped the `initial_weights` line, so the text was 53 bytes shorter when formatted again. In 53 of 64
  cases the padded length changed, and `export` read every tensor 64 bytes early. `evaluate --microbatches` had the
  same fault: it changed a setting, and so the text's length, before it decoded the states.

## Options

| option | result |
| --- | --- |
| Keep the stored lines verbatim beside the parsed settings | Two copies that can disagree, and code that edits a definition (planner, simulator) must know to drop one |
| Omit every setting at its default | The default could then never change |
| A definition version that selects a table of defaults | Every new setting needs a new version, and parallel changes collide |
| **Each new setting declares a legacy value, at which its line is omitted** | Chosen. Listing stays a pure function of the settings, and old runs list the same bytes |

Defaults are free to change because a stored run lists every other setting, and unset settings are taken from it.
A setting without a legacy value fails `ConfigTest.KeepsTheLinesOfReleasedDefinitions`.

A new worker has no stored run. It sends the lines that it was given, adopts the run of a peer that has them, and
restarts in it, by the mechanism of [forks](forks.md). Two new workers of different releases would adopt each
other's defaults for ever; the smaller definition yields.

States list their tensors, but only if the definition has a line that 0.1.0 lacks: a continued run of 0.1.0 must keep
its bytes. A state format setting would have done the same, and cost every user a line that means nothing to them.

## Evidence

`tests/end_to_end/fixtures` has six unfinished runs written by 0.1.0 (1.0 MB): `train` and `launch`, Muon and AdamW,
the default, scalar and rvq codecs, no compression with `update_delay`, and two with initial weights, which 0.1.0 itself
cannot export. Each is verified, exported, evaluated, and resumed to the digests that 0.1.0 computed. They were built
before the first new setting, and guarded the changes of encoding, attention, precision and codec that followed.

## Formats

### Definition

A run's definition is stored as one `table.key = value` line per setting, in a fixed order. The run ID is
the hash of these lines and of the data's digest. A setting that is newer than release 0.1.0 has a *legacy
value*, which gives the earlier behaviour. Its line is omitted at that value, so adding a setting changes
no ID. Lines without a table say where the run starts:

| line | content |
| --- | --- |
| `numerics_version` | A constant. Newer arithmetic is selected by settings |
| `initial_weights` | The digest of `data.initial_weights`, if the run had them |
| `initial_ranks` | The ranks of their subspaces, unless the settings give the same |
| `adapts_initial_subspaces` | Whether the run resizes their anchor tables, and takes projectors that have no codec state |
| `fork_step`, `fork_commit` | For a fork: the step and the digest of the commit that it starts from |
| `fork_token_count`, `fork_data_position` | The tokens trained on, and those read or skipped, up to that commit |
| `fork_mixture_position`, `fork_sources` | If a fork has changed the training data: the data position at that change, and `DIGEST:ORDER_KEY:TOKENS` for each source of the mixture and then for each earlier one. Each fork that added files to a source appends `/ORDER_KEY:TOKENS:SIZE` of the source before it, and `,START:COUNT` for each added range of tokens. Without them, the mixture has been read from position 0 |
| `fork_moment_reset_step` | The step at which this fork or an ancestor changed from Muon to AdamW |
| `fork_repacks_codec` | The fork changes the precision under `update_delay`, and applies it to its origin's codec versions too. Absent up to release 0.3.0 |
| `fork_lowers_scalar_bits` | The scalar quantizer gives up bits to keep the parent's ranks. Absent up to release 0.3.0 |
| `fork_keeps_ranks_with_bits` | The parent's ranks apply although `compression.bits` is set. Absent up to release 0.3.0 |
| `fork_state_sizes`, `fork_ranks` | A bound on the size of each of that commit's states, and the ranks of its subspaces |

In the formats below, a fork uses the ID of the original run, so its commit log continues its parent's. Only `run.json`,
`summary.json` and `runs/` have the fork's own ID. A run's **line** is the sequence of commits that leads to it.

Definitions and records use the [canonical encoding](../docs/formats.md#canonical-encoding).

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

# M553: `pin` gave no warning although no disk of a second site had the pin

**Found by** an independent model's tests of 31e75ae4.

**How it showed.** The other site's disks were full during `pin`, or only one site's stopped directories were named. After the loss of the pinning site, retention deleted the step.
A listing also omitted a worker that had failed to answer, without a warning.

**Cause.** The fix of M502 counted the sites of the routes, before any write, and only for running workers. `PinHolders::AddPins` dropped the errors.

**Fix.** Each holder has its site, and the warning counts those that have stored the pin. A warning or a listing names each holder that has failed, with its error.
A worker of a run with several sites stores its own site in `metadata`.

**Cost.** The directories of earlier releases have no site until their next start, so `pin` warns unless all workers' directories are named.

**Tests.** `test_pin_confirmation.py`.

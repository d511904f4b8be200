# The protocol's CPU time in the simulator, and `plan` on the simulator

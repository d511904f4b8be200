"""Prints the scalars that TensorBoard reads from a directory, as JSON: tag to [step, value]."""

import json
import sys

from tensorboard.backend.event_processing.event_accumulator import EventAccumulator

accumulator = EventAccumulator(sys.argv[1]).Reload()
json.dump({tag: [[event.step, event.value] for event in accumulator.Scalars(tag)]
           for tag in accumulator.Tags()["scalars"]}, sys.stdout)

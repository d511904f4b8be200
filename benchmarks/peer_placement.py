"""Ways to arrange a configuration's workers as the equal-length pipelines that PyTorch requires."""

import collections
from collections.abc import Callable
from dataclasses import dataclass


@dataclass(frozen=True)
class Worker:
    name: str
    stage: int
    site: str
    speed: float = 1.0


# One worker per stage, in stage order. The workers' own `stage` fields need not match.
Pipeline = list[Worker]


def get_pipeline_speed(pipeline: Pipeline) -> float:
    return min(worker.speed for worker in pipeline)


def place_as_configured(workers: list[Worker], stage_count: int) -> list[Pipeline]:
    """Keeps each worker's stage, and drops the slowest replicas of the stages that have more."""
    fastest_first = sorted(workers, key=lambda worker: -worker.speed)
    stages = [[worker for worker in fastest_first if worker.stage == stage]
              for stage in range(stage_count)]
    return [list(pipeline) for pipeline in zip(*stages)]


def place_by_speed(workers: list[Worker], stage_count: int) -> list[Pipeline]:
    """Reassigns stages so that each pipeline has workers of like speed and visits a site once."""
    sites = list(dict.fromkeys(worker.site for worker in workers))
    peer_counts: collections.Counter[tuple[str, float]] = collections.Counter()
    sort_keys = {}
    for worker in workers:  # Workers of equal speed are taken from the sites in turn.
        peer_counts[worker.site, worker.speed] += 1
        sort_keys[worker] = (-worker.speed, peer_counts[worker.site, worker.speed])
    ranked = sorted(workers, key=sort_keys.__getitem__)
    # The last stage has the most work, so a site's fastest worker comes last.
    return [sorted(ranked[start:start + stage_count],
                   key=lambda worker: (sites.index(worker.site), worker.speed))
            for start in range(0, len(ranked) - stage_count + 1, stage_count)]


def place_fastest_only(workers: list[Worker], stage_count: int) -> list[Pipeline]:
    """Like place_by_speed, without the pipelines that are slower than the first."""
    pipelines = place_by_speed(workers, stage_count)
    return [pipeline for pipeline in pipelines
            if get_pipeline_speed(pipeline) == get_pipeline_speed(pipelines[0])]


def place_in_one_site(workers: list[Worker], stage_count: int) -> list[Pipeline]:
    """Uses only the best site that has a worker for every stage, so that no link is crossed."""
    sites = dict.fromkeys(worker.site for worker in workers)
    return max((place_by_speed([worker for worker in workers if worker.site == site], stage_count)
                for site in sites),
               key=lambda pipelines: sum(map(get_pipeline_speed, pipelines)))


PLACEMENTS: dict[str, Callable[[list[Worker], int], list[Pipeline]]] = {
    "configured": place_as_configured,
    "by-speed": place_by_speed,
    "fastest-only": place_fastest_only,
    "one-site": place_in_one_site,
}


def share_microbatches(pipelines: list[Pipeline], microbatch_count: int) -> list[int]:
    """Returns each pipeline's share, so that all finish together, fill and drain included."""
    shares = [1] * len(pipelines)

    def estimate_duration(index: int) -> float:
        pipeline = pipelines[index]
        fill_and_drain = sum(1 / worker.speed for worker in pipeline)
        return fill_and_drain + shares[index] / get_pipeline_speed(pipeline)

    for _ in range(microbatch_count - len(pipelines)):
        shares[min(range(len(pipelines)), key=estimate_duration)] += 1
    return shares

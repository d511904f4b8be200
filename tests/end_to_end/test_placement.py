"""Without faults, the digests of a cluster do not depend on its shape or its runtime settings."""

import json
import tomllib

import pytest

from launched_run import RVQ_SETTINGS, create_worker, create_workers

SHORT_RUN = {"training.steps": 8}
DERIVED_CODEC = {"compression.quantizer": "", "compression.rank": 0, "compression.bits": 0}


@pytest.mark.parametrize("replica_counts, microbatch_count, spread", [
    ([1], 1, False),
    ([3], 5, True),
    ([1, 1, 1], 6, False),
    ([2, 4, 3], 7, False),
    ([3, 3, 3], 7, True),
    ([1, 1, 1, 1, 1], 1, False),
    ([4, 1, 3, 2], 2, True),
], ids=str)
def test_any_count_of_stages_replicas_and_microbatches(run, replica_counts, microbatch_count,
                                                       spread):
    run.launch_and_check(create_workers(replica_counts, spread), {
        **SHORT_RUN,
        "model.layers_per_stage": [1] * len(replica_counts),
        "training.microbatches": microbatch_count,
    })


@pytest.mark.parametrize("settings", [
    pytest.param({**DERIVED_CODEC, "compression.ratio": 1}, id="uncompressed"),
    pytest.param({"compression.quantizer": "bf16", "compression.bits": 16}, id="bf16"),
    pytest.param(RVQ_SETTINGS, id="rvq"),
    pytest.param({"training.update_delay": 1}, id="update_delay"),
    pytest.param({"optimizer.name": "adamw"}, id="adamw"),
    pytest.param({"runtime.routing": "planned"}, id="removed_setting"),
    pytest.param({"runtime.activation_memory_mib": 0}, id="recomputation"),
    pytest.param({"runtime.audit_every": 0}, id="no_audits"),
    pytest.param({"data.validation": []}, id="no_validation"),
])
def test_settings(run, settings):
    run.launch_and_check(create_workers([2, 2, 2], spread=True), {**SHORT_RUN, **settings})


def test_mixed_instruction_sets_threads_and_speeds(run):
    run.launch_and_check([
        create_worker("a", 0, isa="avx2"),
        create_worker("b", 0, isa="avx512_bf16", threads=3, speed=0.5),
        create_worker("c", 1, "west", isa="avx512"),
        create_worker("d", 1, "west", isa="avx2", threads=2, speed=0.3),
        create_worker("e", 2, "west", isa="avx2"),
    ], SHORT_RUN)


def test_steps_finish_with_socket_buffers_smaller_than_a_message(run):
    run.launch_and_check([create_worker(f"w{index}", index % 3) for index in range(6)], {
        **DERIVED_CODEC,
        "compression.ratio": 1,
        "training.steps": 3,
        "training.sequence_length": 512,
        "runtime.socket_buffer_bytes": 4096,
    })


@pytest.mark.parametrize("replica_count", [1, 2])
def test_summary_reports_the_ratio_and_the_link_limit_from_bytes_sent(run, replica_count):
    step_count, token_count, hidden_size, mbit_per_second = 4, 16 * 512, 64, 2
    run.configure(create_workers([replica_count, 1]), {
        **DERIVED_CODEC,
        "runtime.peer_timeout_ms": 60000,  # A new session would repeat messages.
        "compression.ratio": 8,
        "model.hidden_size": hidden_size,
        "model.layers_per_stage": [1, 1],
        "training.steps": step_count,
        "training.microbatches": 16,
        "training.sequence_length": 512,
    }, mbit_per_second=mbit_per_second)
    run.check_finished(run.launch())
    summary = run.read_summary()
    link = summary["links"]["east->central"]
    sent_bytes = link["bytes_by_kind"]
    forward_ratio = summary["boundaries"][0]["forward_ratio"]
    config = tomllib.loads((run.output_directory / "resolved_config.toml").read_text())
    validation_token_count = 512 * config["training"]["validation_microbatches"]
    assert forward_ratio == pytest.approx(
        2 * hidden_size * (token_count * step_count + validation_token_count) /
        (sent_bytes["activation"] + sent_bytes["validation"] + sent_bytes["codec"]))
    # Under load two replicas hedge, and each may then send any message.
    assert 8 / replica_count <= summary["min_compression_ratio"] <= forward_ratio
    assert link["wire_bytes"] > sent_bytes["activation"] + sent_bytes["codec"]
    assert link["limit_seconds"] == pytest.approx(
        link["wire_bytes"] * 8e-6 / mbit_per_second / step_count)
    assert summary["step_limit_seconds"] >= link["limit_seconds"]
    # Load can only slow the run, so this bound always holds if the link's rate is imposed.
    assert (token_count / summary["tokens_per_second"] >
            sent_bytes["activation"] * 8e-6 / mbit_per_second / step_count)
    assert summary["replica_bytes_per_step"] > 0
    assert 0 < summary["max_orthogonality_error"] < 1e-6
    assert summary["validation_loss"] == run.read_commits()[-1]["validation_loss"]
    assert (summary["median_step_seconds"] > 0 and
            summary["p99_step_seconds"] == summary["max_commit_gap_seconds"])


def test_trace_holds_every_task_of_every_stage(run):
    run.launch_and_check(create_workers([1, 1, 1]), SHORT_RUN, arguments=["--trace"])
    events = json.loads((run.output_directory / "trace.json").read_text())
    forward_events = [event for event in events if event["name"].startswith("forward")]
    assert len({event["pid"] for event in forward_events}) == 3
    assert len(forward_events) >= 3 * 8 * 6

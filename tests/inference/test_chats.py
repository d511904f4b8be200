"""Compares the IDs, the masks and the loss of prepared chats with those of transformers."""

import array
import gzip
import json
import os
import pathlib
import shutil
import subprocess

import pytest

import test_exported_tokenizers
from launched_run import BINARY, check_success, run_farpipe
from test_added_tokens import update_json
from test_exported_tokenizers import TEXTS, create_settings
from trained_run import (call_client, evaluate_model, export_model, prepare_corpus,
                         requires_transformers, run_training, train_model)

pytestmark = requires_transformers
sources = test_exported_tokenizers.sources

PROMPT_FLAG = 1 << 30
MODEL_DIRECTORY = os.environ.get("FARPIPE_TEST_MODEL")
FROZEN = {"optimizer.name": "adamw", "optimizer.learning_rate": 0,
          "training.assistant_only_loss": True}
RECORDS = [{"messages": [
    *[{"role": "system", "content": "Be brief."}] * (index % 2),
    {"role": "user", "content": text[:30] + "\r\n\u2603"},
    {"role": "assistant", "content": f"A {text[30:]}"},
    *[{"role": "user", "content": "And?"}, {"role": "assistant", "content": "No."}] * (index % 3)]}
    for index, text in enumerate(TEXTS[:40])]
PROMPT = "{% if add_generation_prompt %}<|im_start|>assistant\n{% endif %}"
# An answer is between BEGIN and END.
CHATML = ("{% for m in messages %}<|im_start|>{{ m.role }}\n{% if m.role == 'assistant' %}"
          "BEGIN{{ m.content + '<|im_end|>\\n' }}END{% else %}{{ m.content + '<|im_end|>\\n' }}"
          "{% endif %}{% endfor %}" + PROMPT)
TEMPLATES = {
    "chatml": CHATML,
    "instructions": (
        "{{ bos_token }}{% if tools %}{{ tools | tojson }}{% endif %}{{ style }}\n"
        "  {% for m in messages %}\n{% if m.role == 'system' %}{% continue %}{% endif %}"
        "{% if m.role == 'user' %}[INST] {{ m.content | trim }} [/INST]{% else %}"
        "BEGIN{{ ' ' + m.content + eos_token }}END{% endif %}{% endfor %}"),
    # As in Qwen3, only the last answer has a block for its reasoning.
    "reasoning": (
        "{% for m in messages %}<|im_start|>{{ m.role }}\n{% if m.role != 'assistant' %}"
        "{{ m.content + '<|im_end|>' }}{% else %}BEGIN{% if loop.last %}<think></think>{% endif %}"
        "{{ m.content + '<|im_end|>' }}END{% endif %}{% endfor %}" + PROMPT),
}


def format_template(template, has_blocks):
    return (template.replace("BEGIN", "{% generation %}" * has_blocks)
            .replace("END", "{% endgeneration %}" * has_blocks))


def copy_with_template(source, target, template):
    update_json(shutil.copytree(source, target) / "tokenizer_config.json",
                {"chat_template": template, "bos_token": "<s>"})
    return target


def write_records(path, records):
    path.write_text("".join(json.dumps(record) + "\n" for record in records))
    return path


def run_prepare(input_path, tokenizer_directory, corpus, *options):
    return run_farpipe("prepare", input_path, "--tokenizer", tokenizer_directory / "tokenizer.json",
                       "--output", corpus, "--threads", 2, "--validation-fraction", 0.3, *options)


def read_tokens(corpus, pattern="*.bin"):
    return list(array.array("i", b"".join(path.read_bytes()[1024:]
                                          for path in sorted(corpus.glob(pattern)))))


def check_chats(corpus, expected):
    """The corpus has exactly the `expected` IDs and masks, and a separator without a loss."""
    tokens = read_tokens(corpus)
    chats = [[token_id if is_answer else token_id | PROMPT_FLAG
              for token_id, is_answer in zip(*chat)] for chat in expected]
    separator = tokens[-1:] * (len(tokens) > sum(map(len, chats)))
    assert all(token >= PROMPT_FLAG for token in separator)
    while tokens:
        chat = next((chat for chat in chats if tokens[:len(chat + separator)] == chat + separator),
                    None)
        assert chat, tokens[:200]
        chats.remove(chat)
        del tokens[:len(chat + separator)]
    assert not chats


def compute_expected_loss(model, corpus, sequence_length):
    """Returns the number of validation sequences, and the loss of all their answers."""
    tokens = read_tokens(corpus, "val_*.bin")
    rows = [tokens[first:first + sequence_length + 1]
            for first in range(0, len(tokens) - sequence_length, sequence_length)]
    [loss] = call_client("chat_client.py", [[
        "compute_answer_loss", model, [[token % PROMPT_FLAG for token in row] for row in rows],
        [[token < PROMPT_FLAG for token in row] for row in rows]]])
    return len(rows), loss


def test_ids_and_masks_are_those_of_transformers(tmp_path, sources):
    records = [{**record, "tools": [{"name": "<f\u00e9>", "b": 1, "a": 2}],
                "chat_template_kwargs": {"style": "terse"}} if index % 4 == 0 else record
               for index, record in enumerate(RECORDS)]
    path = write_records(tmp_path / "chats.jsonl", records)
    calls = {}
    for name, template in TEMPLATES.items():
        for has_blocks in [False, True]:
            # This tokenizer puts a start token before a text, but not before a chat.
            source = copy_with_template(sources / "mistral", tmp_path / f"{name}{has_blocks}",
                                        format_template(template, has_blocks))
            update_json(source / "tokenizer_config.json",
                        {"tokenizer_class": "PreTrainedTokenizerFast"})
            (source / "config.json").unlink()
            corpus = source.with_suffix(".corpus")
            assert "answers: " in check_success(run_prepare(path, source, corpus)).stdout
            calls[corpus] = ["apply_template", source, records, format_template(template, True)]
    for corpus, expected in zip(calls, call_client("chat_client.py", list(calls.values()))):
        check_chats(corpus, expected)


TOOL_RECORDS = [{"messages": [
    {"role": "user", "content": f"Weather {index}?"},
    {"role": "assistant", "content": "", "tool_calls": [
        {"name": "get", "arguments": {"city": "Oslo"} if index % 2 else {"content": "text"}}]},
    {"role": "tool", "content": "rain"}, {"role": "assistant", "content": "It rains."},
    {"role": "user", "content": "Still?"}, {"role": "assistant", "content": "It rains."}]}
    for index in range(40)]
ANSWER = ("{{ m.content }}{% for call in m.tool_calls %}"
          "{{ '<tool_call>\\n' + call | tojson + '\\n</tool_call>' }}{% endfor %}")
# These render the last answer differently from the earlier ones.
REWRITING_TEMPLATES = {
    "reasoning": TEMPLATES["reasoning"].replace("{{ m.content + '<|im_end|>' }}END",
                                                ANSWER + "<|im_end|>END"),
    "final_end_token": (
        "{% for m in messages %}{{ '### ' + m.role + ':\\n' }}{% if m.role != 'assistant' %}"
        "{{ m.content + '\\n\\n' }}{% else %}BEGIN" + ANSWER + "{{ '.\\n\\n' }}"
        "{% if loop.last and not add_generation_prompt %}{{ eos_token }}{% endif %}END{% endif %}"
        "{% endfor %}{% if add_generation_prompt %}{{ '### assistant:\\n' }}{% endif %}"),
    "shortened_reasoning": TEMPLATES["reasoning"].replace(
        "{% if loop.last %}<think></think>{% endif %}",
        "<think>{% if loop.last %}Hm.{% endif %}</think>"),
    "other_end_token": TEMPLATES["reasoning"].replace(
        "{{ m.content + '<|im_end|>' }}END",
        ANSWER + "{{ '<|return|>' if loop.last else '<|im_end|>' }}END"),
}


@pytest.mark.parametrize("name", REWRITING_TEMPLATES)
def test_rewritten_answers_have_the_masks_of_generation_blocks(tmp_path, sources, name):
    path = write_records(tmp_path / "chats.jsonl", TOOL_RECORDS)
    options = [f"--add-special-token={token}"
               for token in ["<tool_call>", "</tool_call>", "<|return|>"]]
    for has_blocks in [False, True]:
        source = copy_with_template(sources / "chat", tmp_path / f"source{has_blocks}", "unused")
        (source / "chat_template.jinja").write_text(
            format_template(REWRITING_TEMPLATES[name], has_blocks))
        check_success(run_prepare(path, source, tmp_path / f"corpus{has_blocks}", *options))
    assert read_tokens(tmp_path / "corpusFalse") == read_tokens(tmp_path / "corpusTrue")


def test_parquet_adds_no_argument_to_a_tool_call(tmp_path, sources):
    source = copy_with_template(sources / "chat", tmp_path / "source", "unused")
    (source / "chat_template.jinja").write_text(
        format_template(REWRITING_TEMPLATES["reasoning"], True))
    write_records(tmp_path / "chats.jsonl", TOOL_RECORDS)
    call_client("chat_client.py", [["write_parquet", tmp_path / "chats.parquet", TOOL_RECORDS]])
    for suffix in ["jsonl", "parquet"]:
        check_success(run_prepare(tmp_path / f"chats.{suffix}", source, tmp_path / suffix,
                                  "--format=chat"))
    assert read_tokens(tmp_path / "parquet") == read_tokens(tmp_path / "jsonl")


def test_other_containers_give_the_same_tokens(tmp_path, sources):
    source = copy_with_template(sources / "chat", tmp_path / "source", "unused")
    (source / "chat_template.jinja").write_text(format_template(CHATML, False))
    path = write_records(tmp_path / "chats.jsonl", RECORDS)
    check_success(run_prepare(path, source, tmp_path / "expected"))
    windows_text = b"\xef\xbb\xbf\r\n" + path.read_bytes().replace(b"\n", b"\r\n")
    (tmp_path / "windows.gz").write_bytes(gzip.compress(windows_text))
    write_records(tmp_path / "field.jsonl",
                  [{"text": "rendered", "turns": record["messages"]} for record in RECORDS])
    call_client("chat_client.py", [["write_parquet", tmp_path / "table.parquet", RECORDS]])
    for name, options in {"windows.gz": [], "field.jsonl": ["--text-field=turns"],
                          "table.parquet": ["--format=chat"]}.items():
        check_success(run_prepare(tmp_path / name, source, tmp_path / f"corpus_{name}", *options))
        assert read_tokens(tmp_path / f"corpus_{name}") == read_tokens(tmp_path / "expected")
    command = [BINARY, "prepare", "-", "--tokenizer", source / "tokenizer.json", "--threads", "1",
               "--validation-fraction", "0.3", "--output", tmp_path / "piped"]
    result = subprocess.run(command, input=path.read_text(), capture_output=True, text=True)
    assert result.returncode == 1 and "--format chat" in result.stderr
    check_success(subprocess.run([*command, "--format=chat"], input=path.read_text(),
                                 capture_output=True, text=True))
    assert read_tokens(tmp_path / "piped") == read_tokens(tmp_path / "expected")


def test_bad_chats_are_named_or_skipped(tmp_path, sources):
    question = {"role": "user", "content": "Why?"}
    bad_records = {
        'list of messages in "messages"': {"text": "plain"},
        'string "role"': {"messages": [{"from": "human", "value": "Why?"}]},
        'neither the string "content"': {"messages": [question, {"role": "assistant"}]},
        'the role "assistant"': {"messages": [question, {"role": "gpt", "content": "So."}]},
        'the role "Assistant"': {"messages": [{"role": "Assistant", "content": "So."}]},
        "needs a string": {"messages": [question, {"role": "assistant", "content": [{"text": 1}]}]},
        "no tools here": {"messages": [question, {"role": "tool", "content": "1"}]},
        "generation": {"messages": [question, {"role": "assistant", "content": "hidden"}]}}
    source = copy_with_template(
        sources / "chat", tmp_path / "source",
        "{% for m in messages if m.content != 'hidden' %}{{ m.content }}{{ eos_token }}"
        "{% if m.role == 'tool' %}{{ raise_exception('no tools here') }}{% endif %}{% endfor %}")
    path = write_records(tmp_path / "chats.jsonl", RECORDS + list(bad_records.values()))
    path.write_text(path.read_text() + '{"messages": [\n')
    result = run_prepare(path, source, tmp_path / "corpus")
    assert result.returncode == 1 and f"chats.jsonl:{len(RECORDS) + 1}: " in result.stderr
    result = check_success(run_prepare(path, source, tmp_path / "corpus", "--skip-bad-lines"))
    assert f"documents: {len(RECORDS)};" in result.stdout
    lines = [line for line in result.stderr.splitlines() if line.startswith("skipped ")]
    for line, message in zip(lines, [*bad_records, "invalid JSON"], strict=True):
        assert message in line


def test_chats_need_a_tokenizer_json_and_a_valid_template(tmp_path, sources):
    path = write_records(tmp_path / "chats.jsonl", RECORDS)
    (tmp_path / "broken.jinja").write_text("{% for %}")
    results = {
        "with a tokenizer.json": run_farpipe("prepare", path, "--vocab-size", 300,
                                             "--output", tmp_path / "corpus"),
        "pass --chat-template": run_prepare(path, sources / "lone", tmp_path / "corpus",
                                            "--end-token=<|im_end|>"),
        "cannot load the chat template": run_prepare(path, sources / "chat", tmp_path / "corpus",
                                                     "--chat-template", tmp_path / "broken.jinja")}
    for message, result in results.items():
        assert result.returncode == 1 and message in result.stderr


def test_own_model_is_tuned_with_a_new_template_and_new_tokens(tmp_path, sources):
    prepare_corpus(tmp_path)
    train_model(tmp_path, "base", {**create_settings(sources, {}, ["corpus"]), "training.steps": 9})
    base = export_model(tmp_path / "base", tmp_path / "base_export")
    (tmp_path / "chatml.jinja").write_text(format_template(TEMPLATES["reasoning"], True))
    result = check_success(run_prepare(
        write_records(tmp_path / "chats.jsonl", RECORDS), base, tmp_path / "chats",
        "--chat-template", tmp_path / "chatml.jinja", "--add-special-token=<|im_start|>",
        "--add-special-token=<|im_end|>", "--add-special-token=</s>", "--end-token=<|im_end|>"))
    assert "vocabulary size 402" in result.stdout
    settings = {**create_settings(tmp_path, "base_export", ["chats"]), **FROZEN,
                "training.mask_documents": True}
    result = run_training(tmp_path, "small", settings)
    assert result.returncode == 1 and "402 tokens, but model.vocab_size is 400" in result.stderr
    train_model(tmp_path, "masked", {**settings, "model.vocab_size": 402})
    train_model(tmp_path, "run",
                {**settings, "model.vocab_size": 402, "training.mask_documents": False})
    export = export_model(tmp_path / "run", tmp_path / "export")
    expected, added_count, description = call_client("chat_client.py", [
        ["apply_template", export, RECORDS], ["check_added_rows", export, base],
        ["describe_export", export, ["a"]]])
    check_chats(tmp_path / "chats", expected)
    assert added_count == 2 and description["end_token"] == "<|im_end|>"
    assert description["stop_ids"][0] == 401
    count, loss = compute_expected_loss(export, tmp_path / "chats", 32)
    assert evaluate_model(tmp_path / "run", "--microbatches", count)["loss"] == pytest.approx(
        loss, rel=1e-3)


@pytest.mark.skipif(not MODEL_DIRECTORY, reason="FARPIPE_TEST_MODEL does not name a checkpoint")
def test_pretrained_model_has_the_ids_the_masks_and_the_loss_of_transformers(tmp_path, sources):
    """The model must use ChatML, as HuggingFaceTB/SmolLM2-135M-Instruct does."""
    model = pathlib.Path(MODEL_DIRECTORY).absolute()
    records = [record for record in RECORDS if record["messages"][0]["role"] == "system"]
    check_success(run_prepare(write_records(tmp_path / "chats.jsonl", records), model,
                              tmp_path / "chats"))
    # SmolLM2's own class ignores the rule of its tokenizer.json for digits.
    check_chats(tmp_path / "chats", *call_client("chat_client.py", [[
        "apply_template", model, records, format_template(CHATML, True),
        "PreTrainedTokenizerFast"]]))
    count, loss = compute_expected_loss(model, tmp_path / "chats", 32)
    layer_count = json.loads((model / "config.json").read_text())["num_hidden_layers"]
    commits = train_model(tmp_path, "run", {
        **create_settings(model.parent, model.name, ["chats"]), **FROZEN, "model.vocab_size": None,
        "model.layers_per_stage": [1, layer_count - 1], "training.validation_microbatches": count})
    assert commits[-1]["validation_loss"] == pytest.approx(loss, rel=2e-3)

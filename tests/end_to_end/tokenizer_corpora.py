"""A corpus of plain text and one of chats, with one tokenizer.json and different settings."""

import json

from launched_run import VOCAB_SIZE, generate_tokens, write_shard

SPECIAL_TOKENS = ["<|endoftext|>", "<|im_start|>", "<|im_end|>"]
CHAT_TEMPLATE = "{% for m in messages %}<|im_start|>{{ m.content }}<|im_end|>{% endfor %}"


def write_corpus(directory, seed, end_token_id, settings):
    """Writes what `prepare` would, and returns the [data] settings."""
    directory.mkdir()
    pieces = SPECIAL_TOKENS + [chr(code) for code in range(64, 61 + VOCAB_SIZE)]
    files = {
        "tokenizer.json": {
            "version": "1.0", "decoder": {"type": "Fuse"},
            "added_tokens": [{"id": index, "content": token, "special": True, "single_word": False,
                              "lstrip": False, "rstrip": False, "normalized": False}
                             for index, token in enumerate(SPECIAL_TOKENS)],
            "model": {"type": "BPE", "merges": [],
                      "vocab": {piece: index for index, piece in enumerate(pieces)}}},
        "tokenizer_config.json": {"tokenizer_class": "PreTrainedTokenizerFast",
                                  "eos_token": SPECIAL_TOKENS[end_token_id], **settings}}
    (directory / "tokenizer_source").mkdir()
    for name, content in files.items():
        for parent in (directory, directory / "tokenizer_source"):
            (parent / name).write_text(json.dumps(content))
    (directory / "document_tokens.json").write_text(json.dumps(
        {"start_token_id": -1, "end_token_id": end_token_id,
         "parses_special_tokens": bool(settings)}))
    write_shard(directory / "train.bin", generate_tokens(5000, seed))
    write_shard(directory / "val.bin", generate_tokens(500, seed + 1))
    return {"data.train": [str(directory / "train.bin")],
            "data.validation": [str(directory / "val.bin")]}


def write_text_corpus(parent_directory):
    return write_corpus(parent_directory / "text", 10, 0, {})


def write_chat_corpus(parent_directory):
    return write_corpus(parent_directory / "chats", 20, 2, {"chat_template": CHAT_TEMPLATE})

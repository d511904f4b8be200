"""Gives farpipe the Python libraries that define tokenizer.json and Parquet.

farpipe carries this text and runs it as a child process, whose standard input is a socket. Each
message on it is a list of byte strings: their count and their sizes as 32-bit integers, then their
content. A request is a function's name and its arguments; a reply is an error message, empty on
success, and the results.
"""

import json
import os
import signal
import sys
from array import array
from collections.abc import Iterator
from typing import Any, BinaryIO

import chat_template

PROMPT_FLAG = 1 << 30  # See shard.h.
ROWS_PER_REPLY = 256
NULL_TEXT = b"\xff"  # Not UTF-8, so farpipe counts the row as bad.


class Client:
    def __init__(self) -> None:
        self.tokenizer: Any = None
        self.spellings: dict[int, list[int]] = {}
        self.skipped_ids: set[int] = set()
        self.batches: Iterator[Any] = iter(())
        self.chat_template: Any = None

    def load_tokenizer(self, content: bytes, special_token_mode: bytes) -> list[bytes]:
        """Returns the vocabulary size. A special token's spelling is a "token", or is "text"."""
        import tokenizers
        self.tokenizer = tokenizers.Tokenizer.from_str(content.decode("utf-8-sig"))
        self.tokenizer.no_truncation()
        self.tokenizer.no_padding()
        self.tokenizer.encode_special_tokens = special_token_mode == b"text"
        if getattr(self.tokenizer.model, "dropout", None):
            self.tokenizer.model.dropout = None
        # The model itself can have a special token as a piece, as a unigram model does.
        model = json.loads(content)["model"]
        # A byte-fallback token encodes its byte, not its spelling.
        byte_tokens = {f"<0x{byte:02X}>" for byte in range(256) if model.get("byte_fallback")}
        self.skipped_ids = {
            token_id for token_id, token in self.tokenizer.get_added_tokens_decoder().items()
            if token.special and token.content not in byte_tokens}
        self.spellings = {
            token_id: [piece.id for character in token.content
                       for piece in self.tokenize_character(character)]
            for token_id, token in self.tokenizer.get_added_tokens_decoder().items()
            if token.special and special_token_mode == b"text" and token.content not in byte_tokens
            and token_id != model.get("unk_id") and token.content != model.get("unk_token")}
        return [b"%d" % (max(self.tokenizer.get_vocab().values()) + 1)]

    def tokenize_character(self, character: str) -> list[Any]:
        try:
            return self.tokenizer.model.tokenize(character)
        except Exception:  # The model lacks the character and an unknown token.
            return []

    def spell_special_tokens(self, token_ids: list[int]) -> list[int]:
        if self.spellings.keys().isdisjoint(token_ids):
            return token_ids
        return [piece_id for token_id in token_ids
                for piece_id in self.spellings.get(token_id, [token_id])]

    def encode_texts(self, *texts: bytes) -> list[bytes]:
        encodings = self.tokenizer.encode_batch_fast([text.decode() for text in texts],
                                                     add_special_tokens=False)
        return [array("i", self.spell_special_tokens(encoding.ids)).tobytes()
                for encoding in encodings]

    def load_chat_template(self, settings: bytes) -> list[bytes]:
        self.chat_template = chat_template.ChatTemplate(**json.loads(settings))
        return []

    def render_chat(self, record: bytes, field: bytes) -> list[bytes]:
        """Returns the text and the ranges of its answers, or only why `record` is bad."""
        try:
            text, ranges = self.chat_template.render_record(record.decode(), field.decode())
        except Exception as error:  # A template can raise any type.
            return [(str(error) or repr(error)).encode(errors="replace")]
        return [text.encode(), json.dumps(ranges).encode()]

    def encode_chat(self, text: bytes, answer_ranges: bytes) -> list[bytes]:
        """Sets PROMPT_FLAG in each token that has no character of an answer."""
        self.tokenizer.post_processor = None  # It would trim the offsets.
        encoding = self.tokenizer.encode(text.decode(), add_special_tokens=False)
        is_answer = bytearray(len(text))
        for start, end in json.loads(answer_ranges):
            is_answer[start:end] = b"\1" * (end - start)
        return [array("i", [token_id if 1 in is_answer[start:end] else token_id | PROMPT_FLAG
                            for token_id, (start, end) in zip(encoding.ids, encoding.offsets)])
                .tobytes()]

    def decode_tokens(self, tokens: bytes) -> list[bytes]:
        ids = [token_id for token_id in array("i", tokens) if token_id not in self.skipped_ids]
        return [self.tokenizer.decode(ids, skip_special_tokens=False).encode()]

    def open_parquet(self, path: bytes, column_name: bytes, content: bytes) -> list[bytes]:
        """Returns the number of rows. `content` is "text" or "chat"."""
        import pyarrow.parquet
        file = pyarrow.parquet.ParquetFile(open(path, "rb"), buffer_size=1 << 20, pre_buffer=False,
                                           page_checksum_verification=True)
        # Some writers leave the footer's own count wrong, and readers go by the row groups.
        row_count = sum(file.metadata.row_group(index).num_rows
                        for index in range(file.num_row_groups))
        if row_count == 0:  # An empty partition may lack the column or its type.
            return [b"0"]
        schema, name = file.schema_arrow, column_name.decode()
        if name not in schema.names:
            raise ValueError(f"it has no column \"{name}\", only {schema.names}; see --text-field"
                             + (" and --format chat" if "messages" in schema.names else ""))
        if content == b"chat":
            names = [name, "tools", "documents", "chat_template_kwargs"]
            self.batches = file.iter_batches(
                ROWS_PER_REPLY, columns=[name for name in names if name in schema.names])
            return [b"%d" % row_count]
        column_type = schema.field(name).type
        if pyarrow.types.is_dictionary(column_type):
            column_type = column_type.value_type
        type_name = str(column_type).removeprefix("large_").removesuffix("_view")
        if type_name not in ("string", "binary"):
            raise ValueError(f"the column \"{name}\" has type {column_type}, expected string")
        self.batches = file.iter_batches(ROWS_PER_REPLY, columns=[name])
        return [b"%d" % row_count]

    def read_rows(self) -> list[bytes]:
        texts = next(self.batches).column(0).cast("large_binary").to_pylist()
        return [NULL_TEXT if text is None else text for text in texts]

    def read_chats(self) -> list[bytes]:
        """Returns each row as a JSON object."""
        return [json.dumps(drop_nulls(row)).encode() for row in next(self.batches).to_pylist()]


def drop_nulls(value: Any) -> Any:
    """A Parquet struct has the fields of all rows, so an absent field is stored as null.

    A message keeps a null "content", which templates expect beside its tool calls.
    """
    if isinstance(value, dict):
        return {key: drop_nulls(item) for key, item in value.items()
                if item is not None or (key == "content" and value.get("role") is not None)}
    return list(map(drop_nulls, value)) if isinstance(value, list) else value


def read_message(stream: BinaryIO) -> list[bytes]:
    count = int.from_bytes(stream.read(4), "little")
    return [stream.read(size) for size in array("I", stream.read(4 * count))]


def main() -> None:
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    os.environ["TOKENIZERS_PARALLELISM"] = "false"  # farpipe starts a process per thread.
    client = Client()
    replies = open(sys.stdin.fileno(), "wb", closefd=False)
    while request := read_message(sys.stdin.buffer):
        try:
            reply = [b"", *getattr(client, request[0].decode())(*request[1:])]
        except ImportError as error:
            reply = [f"{error} in {sys.executable}; install it, or set FARPIPE_PYTHON to an "
                     "interpreter that has it".encode()]
        except Exception as error:  # The tokenizers library raises no narrower type.
            reply = [(str(error) or repr(error)).encode(errors="replace")]
        sizes = array("I", [len(reply), *map(len, reply)])
        replies.write(b"".join([sizes.tobytes(), *reply]))
        replies.flush()


if __name__ == "__main__":
    main()

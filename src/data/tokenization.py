"""An export's tokenizer, for SentencePiece models that tokenizer.json cannot reproduce exactly.

Without trust_remote_code, transformers 5 uses its SentencePieceBackend, which release 4 lacks.
"""

import os
from typing import Any

import sentencepiece
import transformers


class FarpipeTokenizer(transformers.PreTrainedTokenizer):
    vocab_files_names = {"vocab_file": "tokenizer.model"}

    def __init__(self, vocab_file: str, **kwargs: Any) -> None:
        self.sp_model = sentencepiece.SentencePieceProcessor(model_file=vocab_file)
        pattern = kwargs.get("special_tokens_pattern", "none")
        self.adds_start_token = pattern == "bos"
        super().__init__(**kwargs)
        self.init_kwargs["special_tokens_pattern"] = pattern  # transformers 5 would not save it.

    @property
    def vocab_size(self) -> int:
        return self.sp_model.get_piece_size()

    def get_vocab(self) -> dict[str, int]:
        pieces = {self.sp_model.id_to_piece(index): index for index in range(self.vocab_size)}
        return {**pieces, **self.added_tokens_encoder}

    def _tokenize(self, text: str, **_kwargs: Any) -> list[str]:
        return self.sp_model.encode(text, out_type=str)

    def _convert_token_to_id(self, token: str) -> int:
        return self.sp_model.piece_to_id(token)

    def _convert_id_to_token(self, index: int) -> str:
        return self.sp_model.id_to_piece(index)

    def convert_tokens_to_string(self, tokens: list[str]) -> str:
        return "".join(tokens).replace("\u2581", " ").strip()

    def build_inputs_with_special_tokens(self, token_ids_0: list[int],
                                         token_ids_1: list[int] | None = None) -> list[int]:
        start = [self.bos_token_id] if self.adds_start_token else []
        return start + token_ids_0 + ([] if token_ids_1 is None else start + token_ids_1)

    def create_token_type_ids_from_sequences(self, token_ids_0: list[int],
                                             token_ids_1: list[int] | None = None) -> list[int]:
        return [0] * len(self.build_inputs_with_special_tokens(token_ids_0, token_ids_1))

    def save_vocabulary(self, save_directory: str,
                        filename_prefix: str | None = None) -> tuple[str]:
        prefix = f"{filename_prefix}-" if filename_prefix else ""
        path = os.path.join(save_directory, f"{prefix}tokenizer.model")
        with open(path, "wb") as file:
            file.write(self.sp_model.serialized_model_proto())
        return (path,)

"""Creates and loads tokenizers with their makers' libraries. Reads a JSON request from stdin."""

import json
import pathlib
import sys

import sentencepiece
import tokenizers
import transformers


def train_sentencepiece(directory, text_path, options):
    sentencepiece.SentencePieceTrainer.train(
        input=text_path, model_prefix=f"{directory}/tokenizer", vocab_size=380, minloglevel=2,
        hard_vocab_limit=False, num_threads=1, **options)


def train_tokenizer_json(directory, text_path, options):
    """The result adds a start token. It also truncates and pads, which training may not do."""
    tokenizer = tokenizers.Tokenizer(tokenizers.models.BPE(unk_token="<unk>"))
    alphabet = []
    if options["pre_tokenizer"] == "ByteLevel":
        alphabet = tokenizers.pre_tokenizers.ByteLevel.alphabet()
    tokenizer.pre_tokenizer = getattr(tokenizers.pre_tokenizers, options["pre_tokenizer"])()
    tokenizer.decoder = getattr(tokenizers.decoders, options["pre_tokenizer"])()
    tokenizer.train([text_path], tokenizers.trainers.BpeTrainer(
        vocab_size=380, special_tokens=["<unk>", "<s>", "<|end|>"], initial_alphabet=alphabet,
        show_progress=False))
    tokenizer.post_processor = tokenizers.processors.TemplateProcessing(
        single="<s> $A", special_tokens=[("<s>", 1)])
    tokenizer.enable_truncation(20)
    tokenizer.enable_padding(length=20)
    tokenizer.save(f"{directory}/tokenizer.json")
    pathlib.Path(directory, "tokenizer_config.json").write_text('{"eos_token": "<|end|>"}')


def encode_documents(directory, documents):
    tokenizer = transformers.AutoTokenizer.from_pretrained(directory)
    return {"end_id": tokenizer.eos_token_id, "tokens": tokenizer(documents)["input_ids"]}


def encode_with_library(path, documents):
    tokenizer = tokenizers.Tokenizer.from_file(path)
    tokenizer.no_truncation()
    tokenizer.no_padding()
    return [tokenizer.encode(text, add_special_tokens=False).ids for text in documents]


def main():
    json.dump([globals()[name](*arguments) for name, *arguments in json.load(sys.stdin)],
              sys.stdout)


if __name__ == "__main__":
    main()

"""Creates checkpoints with each combination of tokenizer files. Reads a JSON request from stdin."""

import json
import pathlib
import sys

import numpy
import sentencepiece
import tokenizers
import torch
import transformers


def create_weights(directory, model_type, settings):
    torch.manual_seed(1)
    config = transformers.AutoConfig.for_model(model_type, **{
        "vocab_size": 400, "hidden_size": 32, "intermediate_size": 40, "num_hidden_layers": 2,
        "num_attention_heads": 2, "num_key_value_heads": 2, "head_dim": 16,
        "initializer_range": 0.2, "max_position_embeddings": 128, **settings})
    model = transformers.AutoModelForCausalLM.from_config(config)
    # Byte tokens would not be valid UTF-8, and `generate` never samples the padding rows.
    model.lm_head.weight.data[:259] = model.lm_head.weight.data[381:] = 0
    model.save_pretrained(directory)


def create_llama_tokenizer(directory, text_path):
    """Writes tokenizer.model and tokenizer.json. Only the second has the end token, 380."""
    sentencepiece.SentencePieceTrainer.train(
        input=text_path, model_prefix=f"{directory}/tokenizer", vocab_size=380, minloglevel=2,
        model_type="bpe", byte_fallback=True, normalization_rule_name="identity",
        remove_extra_whitespaces=False, num_threads=1)
    tokenizer = transformers.LlamaTokenizer.from_pretrained(directory, add_bos_token=True,
                                                            legacy=False)
    tokenizer.add_special_tokens({"eos_token": "<|endoftext|>"})
    tokenizer.save_pretrained(directory)


def create_slow_tokenizer(directory, fast_directory, text_path):
    """Writes vocab.json and merges.txt, and their tokenizer.json to `fast_directory`."""
    tokenizer = tokenizers.ByteLevelBPETokenizer()
    tokenizer.train([text_path], vocab_size=380, special_tokens=["<|endoftext|>", "<|im_end|>"],
                    show_progress=False)
    tokenizer.save_model(directory)
    pathlib.Path(directory, "tokenizer_config.json").write_text(
        json.dumps({"tokenizer_class": "Qwen2Tokenizer", "eos_token": "<|endoftext|>"}))
    transformers.AutoTokenizer.from_pretrained(directory).save_pretrained(fast_directory)


def train_unigram_model(prefix, text_path):
    sentencepiece.SentencePieceTrainer.train(input=text_path, model_prefix=prefix, vocab_size=380,
                                             minloglevel=2, num_threads=1)


def encode_with_exported_class(directory, texts):
    """Saves and loads the class that transformers 4 needs."""
    for _ in range(2):
        tokenizer = transformers.AutoTokenizer.from_pretrained(directory, trust_remote_code=True)
        assert type(tokenizer).__name__ == "FarpipeTokenizer"
        directory += "_saved"
        tokenizer.save_pretrained(directory)
    return tokenizer(texts).input_ids


def encode_texts(directory, texts):
    return transformers.AutoTokenizer.from_pretrained(directory)(texts).input_ids


def write_numpy_tokens(path, directory, texts):
    tokenizer = transformers.AutoTokenizer.from_pretrained(directory)
    numpy.save(path, numpy.array([token for ids in tokenizer(texts).input_ids
                                  for token in [*ids, tokenizer.eos_token_id]], "uint32"))


def read_generation_settings(directory):
    config = transformers.AutoModelForCausalLM.from_pretrained(directory).generation_config
    return {"eos_token_id": config.eos_token_id, "min_new_tokens": config.min_new_tokens}


def generate_text(directory, prompt, token_count):
    tokenizer = transformers.AutoTokenizer.from_pretrained(directory)
    model = transformers.AutoModelForCausalLM.from_pretrained(directory)
    ids = model.generate(**tokenizer(prompt, return_tensors="pt"), max_new_tokens=token_count)
    return tokenizer.decode(ids[0], skip_special_tokens=True)


if __name__ == "__main__":
    torch.set_num_threads(1)
    json.dump([globals()[name](*arguments) for name, *arguments in json.load(sys.stdin)],
              sys.stdout)

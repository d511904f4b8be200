"""Creates chat checkpoints, and loads exports as the manual shows. Reads JSON from stdin."""

import json
import pathlib
import sys

import sentencepiece
import tokenizers
import torch
import transformers

TEMPLATE = ("{% for turn in messages %}<|im_start|>{{ turn.role }}\n{{ turn.content }}<|im_end|>\n"
            "{% endfor %}")
SPECIAL_TOKENS = ["<|endoftext|>", "<|im_start|>", "<|im_end|>", "<s>", "<unk>"]


def create_tokenizer(directory, kind, text_path, settings, added_tokens):
    """The IDs start with SPECIAL_TOKENS. Without `settings`, the tokenizer is a lone file."""
    directory = pathlib.Path(directory)
    directory.mkdir()
    if settings is not None:
        (directory / "tokenizer_config.json").write_text(json.dumps(
            {"tokenizer_class": "PreTrainedTokenizerFast", "eos_token": "<|im_end|>",
             "chat_template": TEMPLATE, **settings}))
    if kind == "sentencepiece":
        sentencepiece.SentencePieceTrainer.train(
            input=text_path, model_prefix=directory / "tokenizer", vocab_size=380, minloglevel=2,
            model_type="bpe", byte_fallback=True, normalization_rule_name="identity",
            remove_extra_whitespaces=False, eos_id=0, eos_piece=SPECIAL_TOKENS[0], bos_id=3,
            unk_id=4, user_defined_symbols=SPECIAL_TOKENS[1:3], num_threads=1)
        return
    options = {"vocab_size": 380, "special_tokens": SPECIAL_TOKENS, "show_progress": False,
               "initial_alphabet": tokenizers.pre_tokenizers.ByteLevel.alphabet()}
    is_unigram = kind == "unigram"
    rules = tokenizers.Tokenizer(
        tokenizers.models.Unigram() if is_unigram else tokenizers.models.BPE())
    rules.pre_tokenizer = tokenizers.pre_tokenizers.ByteLevel(
        add_prefix_space=False, use_regex=kind not in ("multiword", "unigram"))
    rules.decoder = tokenizers.decoders.ByteLevel()
    rules.train([text_path], tokenizers.trainers.UnigramTrainer(unk_token="<unk>", **options)
                if is_unigram else tokenizers.trainers.BpeTrainer(**options))
    if kind == "bpe_with_start":
        rules.post_processor = tokenizers.processors.TemplateProcessing(
            single="<s> $A", special_tokens=[("<s>", 3)])
    rules.add_tokens(added_tokens)
    rules.save(str(directory / "tokenizer.json"))


def create_weights(directory, model_type, settings):
    transformers.AutoModelForCausalLM.from_config(transformers.AutoConfig.for_model(
        model_type, vocab_size=400, hidden_size=32, intermediate_size=32, num_hidden_layers=2,
        num_attention_heads=2, num_key_value_heads=2, bos_token_id=3, eos_token_id=2,
        initializer_range=0.2, **settings)).save_pretrained(directory)


def describe_export(directory, texts):
    tokenizer = transformers.AutoTokenizer.from_pretrained(directory, trust_remote_code=True)
    model = transformers.AutoModelForCausalLM.from_pretrained(directory, trust_remote_code=True)
    tokenizer.save_pretrained(f"{directory}.copy")
    rows = tokenizer(texts).input_ids
    return {"rows": rows, "texts": tokenizer.batch_decode(rows, skip_special_tokens=True),
            "stop_ids": model.generation_config.eos_token_id, "template": tokenizer.chat_template,
            "end_token": tokenizer.eos_token}


def encode_texts(directory, texts):
    rules = tokenizers.Tokenizer.from_file(f"{directory}/tokenizer.json")
    return [encoding.ids for encoding in rules.encode_batch(texts)]


def apply_template(directory, records, mask_template=None, class_name="AutoTokenizer"):
    """Returns the IDs and the mask of each record. `mask_template` has generation blocks."""
    tokenizer = getattr(transformers, class_name).from_pretrained(directory)
    results = []
    for record in records:
        arguments = {"conversation": record["messages"], "tools": record.get("tools"),
                     "return_dict": True, **record.get("chat_template_kwargs", {})}
        marked = tokenizer.apply_chat_template(**arguments, chat_template=mask_template,
                                               return_assistant_tokens_mask=True)
        assert marked["input_ids"] == tokenizer.apply_chat_template(**arguments)["input_ids"]
        results.append([marked["input_ids"], marked["assistant_masks"]])
    return results


def compute_answer_loss(directory, sequences, masks):
    model = transformers.AutoModelForCausalLM.from_pretrained(directory, dtype=torch.float32)
    tokens = torch.tensor(sequences)
    with torch.no_grad():
        return model(tokens, labels=tokens.masked_fill(torch.tensor(masks) == 0, -100)).loss.item()


def check_added_rows(directory, source_directory):
    """Returns the number of added tokens, whose rows must be the mean of the source's."""
    model, source = map(transformers.AutoModelForCausalLM.from_pretrained,
                        [directory, source_directory])
    size = source.config.vocab_size
    for name in ["model.embed_tokens.weight", "lm_head.weight"]:
        table, expected = model.get_parameter(name), source.get_parameter(name)
        assert torch.equal(table[:size], expected)
        assert torch.allclose(table[size:], expected.mean(0), atol=1e-6)
    return model.config.vocab_size - size


def write_parquet(path, records):
    import pyarrow.parquet
    pyarrow.parquet.write_table(pyarrow.Table.from_pylist(records), path)


def generate_text(directory, prompt, token_count):
    tokenizer = transformers.AutoTokenizer.from_pretrained(directory)
    [tokens] = transformers.AutoModelForCausalLM.from_pretrained(directory).generate(
        **tokenizer(prompt, return_tensors="pt"), max_new_tokens=token_count, do_sample=False)
    return tokenizer.decode(tokens, skip_special_tokens=True)


def compute_checkpointing_error(directory, is_reentrant):
    """Returns the relative change of the gradient of two forward passes by checkpointing."""
    model = transformers.AutoModelForCausalLM.from_pretrained(directory, trust_remote_code=True)
    model.train()

    def compute_gradient():
        model.zero_grad()
        sum(model(tokens, labels=tokens, use_cache=False).loss
            for tokens in torch.arange(300, 332).view(2, 1, 16)).backward()
        return torch.cat([parameter.grad.flatten() for parameter in model.parameters()
                          if parameter.grad is not None])

    expected = compute_gradient()
    model.gradient_checkpointing_enable({"use_reentrant": is_reentrant})
    return float((compute_gradient() - expected).norm() / expected.norm())


if __name__ == "__main__":
    transformers.set_seed(1)
    json.dump([globals()[name](*arguments) for name, *arguments in json.load(sys.stdin)],
              sys.stdout)

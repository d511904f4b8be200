"""Creates and describes checkpoints with transformers. Reads a JSON request from stdin."""

import json
import sys

import tokenizers
import torch
import transformers

MESSAGES = [{"role": "user", "content": "Hello"}, {"role": "assistant", "content": "Hi"}]


def create_checkpoint(directory, model_type, weight_deviation):
    """Like Llama 3's chat models: a start token, and other end tokens in each file."""
    alphabet = sorted(tokenizers.pre_tokenizers.ByteLevel.alphabet())
    rules = tokenizers.Tokenizer(
        tokenizers.models.BPE({text: index for index, text in enumerate(alphabet)}, []))
    rules.pre_tokenizer = tokenizers.pre_tokenizers.ByteLevel(add_prefix_space=False)
    rules.decoder = tokenizers.decoders.ByteLevel()
    rules.add_special_tokens(["<|begin|>", "<|end|>", "<|turn|>", "<|pad|>"])
    rules.post_processor = tokenizers.processors.Sequence([
        tokenizers.processors.ByteLevel(), tokenizers.processors.TemplateProcessing(
            single="<|begin|> $A", special_tokens=[("<|begin|>", 256)])])
    tokenizer = transformers.PreTrainedTokenizerFast(
        tokenizer_object=rules, bos_token="<|begin|>", eos_token="<|turn|>", pad_token="<|pad|>")
    tokenizer.chat_template = {
        "default": "{% for message in messages %}{{ message['content'] }}<|turn|>{% endfor %}",
        "tool_use": "tools"}
    tokenizer.save_pretrained(directory)
    model = transformers.AutoModelForCausalLM.from_config(transformers.AutoConfig.for_model(
        model_type, vocab_size=264, hidden_size=64, intermediate_size=64, num_hidden_layers=2,
        num_attention_heads=2, num_key_value_heads=2, initializer_range=weight_deviation,
        bos_token_id=256, eos_token_id=[257, 258], pad_token_id=259))
    model.generation_config.update(do_sample=True, temperature=0.6)
    model.save_pretrained(directory, max_shard_size="100KB")


def describe_settings(directory, class_name="AutoTokenizer"):
    """PreTrainedTokenizerFast has the rules of tokenizer.json, as training does."""
    tokenizer = getattr(transformers, class_name).from_pretrained(directory)
    config = transformers.AutoConfig.from_pretrained(directory)
    generation_config = transformers.GenerationConfig.from_pretrained(directory)
    return {"class": type(tokenizer).__name__,
            "ids": tokenizer(f"The 12 programs{tokenizer.eos_token}").input_ids,
            "special_tokens": tokenizer.special_tokens_map,
            "templates": tokenizer.chat_template,
            "chat": tokenizer.chat_template and tokenizer.apply_chat_template(
                MESSAGES, return_dict=False),
            "model_ids": [config.bos_token_id, config.eos_token_id, config.pad_token_id],
            "generation": generation_config.to_diff_dict()}


def compute_loss(directory, sequences):
    model = transformers.AutoModelForCausalLM.from_pretrained(directory, dtype=torch.float32)
    with torch.no_grad():
        return model(torch.tensor(sequences), labels=torch.tensor(sequences)).loss.item()


def main():
    torch.set_num_threads(2)
    json.dump([globals()[name](*arguments) for name, *arguments in json.load(sys.stdin)],
              sys.stdout)


if __name__ == "__main__":
    main()

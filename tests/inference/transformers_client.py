"""Uses the transformers library as a user would. Reads a request from stdin; both are JSON."""

import json
import pathlib
import sys

import sentencepiece
import torch
import transformers

SAMPLE_TEXT = " The  program,\r\n\tversion 1234: \u4f60\u597d "


def create_model(directory, model_type, config, dtype="float32"):
    """Saves a model in several shards, with random gains and biases too."""
    torch.manual_seed(1)
    model = transformers.AutoModelForCausalLM.from_config(
        transformers.AutoConfig.for_model(model_type, **config))
    for parameter in model.parameters():
        if parameter.dim() == 1:
            parameter.data += 0.3 * torch.randn_like(parameter)
    model.to(getattr(torch, dtype)).save_pretrained(directory, max_shard_size="40KB")


def edit_config(directory, config_edits):
    """A value of None removes its key."""
    path = pathlib.Path(directory) / "config.json"
    config = {**json.loads(path.read_text()), **config_edits}
    path.write_text(json.dumps({key: value for key, value in config.items()
                                if value is not None or key not in config_edits}))


def describe_model(directory, sequences, prompt=None):
    model, loading_info = transformers.AutoModelForCausalLM.from_pretrained(
        directory, trust_remote_code=True, output_loading_info=True, dtype=torch.float32)
    assert not any(loading_info.values()), loading_info
    tokens = torch.tensor(sequences)
    result = {"class": type(model).__name__, "loss": model(tokens, labels=tokens).loss.item()}
    if prompt is not None:
        tokenizer = transformers.AutoTokenizer.from_pretrained(directory, trust_remote_code=True)
        processor = sentencepiece.SentencePieceProcessor(model_file=f"{directory}/tokenizer.model")
        assert tokenizer.encode(SAMPLE_TEXT) == [processor.eos_id(), *processor.encode(SAMPLE_TEXT)]
        assert tokenizer.decode(processor.encode(SAMPLE_TEXT)) == SAMPLE_TEXT
        inputs = tokenizer(prompt, return_tensors="pt")
        output = model.generate(**inputs, max_new_tokens=4, do_sample=False)
        result["generated"] = tokenizer.decode(output[0], skip_special_tokens=True)
    return result


def main():
    torch.set_num_threads(1)
    request = json.load(sys.stdin)
    for arguments in request.get("create", []):
        config_edits = arguments.pop("config_edits", {})
        create_model(**arguments)
        edit_config(arguments["directory"], config_edits)
    json.dump([describe_model(**arguments) for arguments in request["describe"]], sys.stdout)


if __name__ == "__main__":
    main()

"""Fine-tunes and edits subspace exports as a user would. Reads JSON from stdin."""

import json
import sys
from concurrent.futures import ThreadPoolExecutor

import safetensors.torch
import torch
import transformers

TOKENS = torch.arange(300, 332).view(2, 16)


def load_model(directory, model_class=transformers.AutoModelForCausalLM):
    model, loading_info = model_class.from_pretrained(
        directory, trust_remote_code=True, output_loading_info=True)
    assert not loading_info["missing_keys"], loading_info
    return model


def resize_model(directory, output_directory, vocab_size, mean_resizing):
    """Returns the largest change of an old token's logit, after saving and loading."""
    model = load_model(directory)
    expected = model(TOKENS).logits
    model.resize_token_embeddings(vocab_size, mean_resizing=mean_resizing)
    model.save_pretrained(output_directory)
    model = load_model(output_directory)
    assert model(torch.tensor([[5, vocab_size - 1]])).logits.isfinite().all()
    return (model(TOKENS).logits[..., :expected.shape[-1]] - expected).abs().max().item()


def list_frozen_tensors(directory):
    """Returns the names that a step of fine-tuning leaves unchanged."""
    model = load_model(directory)
    before = {name: tensor.clone() for name, tensor in model.state_dict().items()}
    optimizer = torch.optim.AdamW(model.parameters(), lr=0.01)
    model(TOKENS, labels=TOKENS).loss.backward()
    optimizer.step()
    return sorted(name for name, tensor in model.state_dict().items() if tensor.equal(before[name]))


def compute_base_model_errors(directory):
    """Compares AutoModel, with IDs and with embeddings, to the logits of the whole model."""
    model, base_model = load_model(directory), load_model(directory, transformers.AutoModel)
    expected = model(TOKENS).logits
    return [(model.lm_head(base_model(**inputs).last_hidden_state) - expected).abs().max().item()
            for inputs in [{"input_ids": TOKENS},
                           {"inputs_embeds": base_model.get_input_embeddings()(TOKENS)}]]


def compute_resumption_error(directory, output_directory):
    """Saves a fine-tuned model, and loads its tensors by name, as Trainer does to resume."""
    model, resumed = load_model(directory), load_model(directory)
    model(TOKENS, labels=TOKENS).loss.backward()
    torch.optim.AdamW(model.parameters(), lr=0.01).step()
    model.save_pretrained(output_directory)
    tensors = safetensors.torch.load_file(f"{output_directory}/model.safetensors")
    resumed.load_state_dict(tensors, strict=False)
    return (resumed(TOKENS).logits - model(TOKENS).logits).abs().max().item()


def compute_concurrency_error(directory):
    """Runs a whole request in another thread while the first is in its first layer."""
    model = load_model(directory)
    expected = model(TOKENS[:1]).logits

    def run_other_request(*_arguments):
        hook.remove()
        with ThreadPoolExecutor() as pool:
            pool.submit(model, TOKENS[1:]).result()

    hook = model.model.layers[0].mlp.register_forward_hook(run_other_request)
    return (model(TOKENS[:1]).logits - expected).abs().max().item()


def compute_loss(directory, sequences):
    tokens = torch.tensor(sequences)
    return load_model(directory)(tokens, labels=tokens).loss.item()


if __name__ == "__main__":
    transformers.set_seed(1)
    torch.set_num_threads(1)
    json.dump([globals()[name](*arguments) for name, *arguments in json.load(sys.stdin)],
              sys.stdout)

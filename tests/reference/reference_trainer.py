"""The model, its boundaries and the optimizers in fp64 PyTorch, written from the documentation.

It has no stages or messages: autograd differentiates one loss over the whole step, or over each
microbatch if their weights differ.
"""

import itertools
import math

import torch
import torch.nn.functional as functional

PROMPT_FLAG = 1 << 30


def normalize(settings, hidden, gain):
    mean_square = hidden.square().mean(-1, keepdim=True)
    return hidden * torch.rsqrt(mean_square + settings["model.rms_norm_eps"]) * gain


def rotate(settings, heads):
    length, size = heads.shape[-2:]
    frequencies = settings["model.rope_theta"] ** (-torch.arange(0, size, 2).double() / size)
    if "model.rope_scaling.factor" in settings:
        length_key = "model.rope_scaling.original_max_position_embeddings"
        turn_counts = settings.get(length_key, 8192) * frequencies / (2 * math.pi)
        unscaled_share = ((turn_counts - 1) / (4 - 1)).clamp(0, 1)
        frequencies = torch.lerp(frequencies / settings["model.rope_scaling.factor"], frequencies,
                                 unscaled_share)
    angles = torch.outer(torch.arange(length).double(), frequencies).repeat(1, 2)
    first, second = heads.chunk(2, -1)
    return heads * angles.cos() + torch.cat([-second, first], -1) * angles.sin()


def create_attention_mask(settings, inputs):
    """Returns [sequences, 1, queries, keys], true where a key is hidden from a query."""
    is_end = (inputs == settings.get("training.end_of_document_token", -1)).long()
    documents = is_end.cumsum(-1) - is_end
    future = torch.ones(inputs.shape[1], inputs.shape[1], dtype=torch.bool).triu(1)
    return (future | (documents[:, :, None] != documents[:, None, :]))[:, None]


def run_layer(settings, weights, layer, hidden, mask):
    def get_weight(name):
        return weights[f"model.layers.{layer}.{name}.weight"]

    def project(name, rows):
        bias = weights.get(f"model.layers.{layer}.self_attn.{name}_proj.bias", 0)
        return rows @ get_weight(f"self_attn.{name}_proj").T + bias

    head_count = settings["model.num_attention_heads"]
    head_size = settings.get("model.head_dim", hidden.shape[-1] // head_count)
    normalized = normalize(settings, hidden, get_weight("input_layernorm"))
    query, key, value = (project(name, normalized).unflatten(-1, (-1, head_size)).transpose(1, 2)
                         for name in "qkv")
    if settings.get("model.qk_norm"):
        query = normalize(settings, query, get_weight("self_attn.q_norm"))
        key = normalize(settings, key, get_weight("self_attn.k_norm"))
    key, value = (heads.repeat_interleave(head_count // heads.shape[1], 1)
                  for heads in [key, value])
    scores = rotate(settings, query) @ rotate(settings, key).mT / math.sqrt(head_size)
    attended = scores.masked_fill(mask, -math.inf).softmax(-1) @ value
    hidden = hidden + project("o", attended.transpose(1, 2).flatten(2))

    normalized = normalize(settings, hidden, get_weight("post_attention_layernorm"))
    gate = functional.silu(normalized @ get_weight("mlp.gate_proj").T)
    up = normalized @ get_weight("mlp.up_proj").T
    return hidden + (gate * up) @ get_weight("mlp.down_proj").T


def cross_boundary(weights, boundary, inputs, hidden):
    def get_offsets(stage):
        if stage == 0:
            return weights["model.embed_tokens.weight"][inputs]
        return weights[f"anchors.{stage}.weight"][inputs] @ weights[f"anchors.{stage}.expansion"].T

    projector = weights.get(f"projectors.{boundary}")
    if projector is None:
        return hidden
    return (hidden - get_offsets(boundary)) @ projector @ projector.T + get_offsets(boundary + 1)


def compute_loss_and_gradients(settings, weights, tokens):
    """`tokens` is [sequences, sequence_length + 1]. A target with PROMPT_FLAG has no loss."""
    has_loss = tokens[:, 1:] < PROMPT_FLAG
    tokens = tokens % PROMPT_FLAG
    weights = {name: value.clone().requires_grad_(not name.endswith("expansion"))
               for name, value in weights.items()}
    inputs = tokens[:, :-1]
    hidden = weights["model.embed_tokens.weight"][inputs]
    mask = create_attention_mask(settings, inputs)
    layers = itertools.count()
    for stage, layer_count in enumerate(settings["model.layers_per_stage"]):
        hidden = cross_boundary(weights, stage - 1, inputs, hidden)
        for layer in itertools.islice(layers, layer_count):
            hidden = run_layer(settings, weights, layer, hidden, mask)
    logits = normalize(settings, hidden, weights["model.norm.weight"]) @ weights["lm_head.weight"].T
    logits = logits[has_loss]
    loss = functional.cross_entropy(logits, tokens[:, 1:][has_loss])
    (loss + settings.get("training.z_loss", 0) * logits.logsumexp(-1).square().mean()).backward()
    return loss.item(), {name: value.grad for name, value in weights.items() if value.requires_grad}


def get_stage(settings, name):
    layers_per_stage = settings["model.layers_per_stage"]
    if name.startswith("anchors."):
        return int(name.split(".")[1])
    if name.startswith("model.layers."):
        layer = int(name.split(".")[2])
        return sum(layer >= end for end in itertools.accumulate(layers_per_stage))
    return 0 if "embed_tokens" in name else len(layers_per_stage) - 1


def uses_muon(settings, name):
    return name.endswith("_proj.weight") and settings["optimizer.name"] == "muon"


def count_delayed_microbatches(settings, name):
    last_stage = max(1, len(settings["model.layers_per_stage"]) - 1)
    return math.ceil(settings.get("training.delayed_microbatches", 0)
                     * (1 - get_stage(settings, name) / last_stage)**2)


def select_weights(settings, history, microbatch):
    """The weights of one microbatch with training.delayed_microbatches."""
    current, previous, earlier = (history[max(0, len(history) - age)] for age in (1, 2, 3))
    weights = dict(current)
    for name in weights:
        if name.startswith("projectors."):
            weights[name] = previous[name]
        elif microbatch < count_delayed_microbatches(settings, name):
            weights[name] = (previous[name] if uses_muon(settings, name)
                             else 2 * previous[name] - earlier[name])
    return weights


def split_folded_gradients(settings, used, current, gradients):
    """A stage's first layer has the gradient of weight * gain, which the current factors split."""
    for layer in itertools.accumulate([0, *settings["model.layers_per_stage"][:-1]]):
        gain = f"model.layers.{layer}.input_layernorm.weight"
        gradients[gain] = 0
        for name in (f"model.layers.{layer}.self_attn.{kind}_proj.weight" for kind in "qkv"):
            product_gradient = gradients[name] / used[gain]
            gradients[name] = product_gradient * current[gain]
            gradients[gain] += (product_gradient * current[name]).sum(0)


def compute_step(settings, history, tokens):
    """Returns the loss and gradients of the step that follows the states in `history`."""
    if "training.delayed_microbatches" not in settings:
        index = max(0, len(history) - 1 - settings["training.update_delay"])
        return compute_loss_and_gradients(settings, history[index], tokens)
    losses, terms = [], []
    for index, rows in enumerate(tokens.split(settings["training.microbatch_size"])):
        weights = select_weights(settings, history, index)
        loss, gradients = compute_loss_and_gradients(settings, weights, rows)
        if settings.get("compression.fold_bases"):
            split_folded_gradients(settings, weights, history[-1], gradients)
        losses.append(loss)
        terms.append(gradients)
    return sum(losses) / len(losses), {
        name: sum(term[name] for term in terms) / len(terms) for name in terms[0]}


def orthogonalize(matrix, version=1):
    """Muon's Newton-Schulz iteration, applied to the singular values."""
    left, values, right = torch.linalg.svd(matrix / matrix.norm(), full_matrices=False)
    polynomials, scale = [(3.4445, -4.7750, 2.0315)] * 5, 1.0
    if version == 2 and len(values) >= 256:
        values = values / torch.linalg.vector_norm(values, 8)
        polynomials = [(7.2182, -19.5470, 13.7314), (4.0559, -3.4678, 0.7691),
                       (3.7451, -3.0980, 0.6801), (2.5342, -1.8145, 0.4094)]
        scale = 0.95
    for linear, cubic, quintic in polynomials:
        values = linear * values + cubic * values**3 + quintic * values**5
    return scale * left * values @ right


def project_to_tangent(projector, matrix):
    product = projector.T @ matrix
    return matrix - projector @ (product + product.T) / 2


class ReferenceOptimizer:
    def __init__(self, settings, weights):
        self.settings = settings
        self.weights = dict(weights)
        self.step = 0
        self.moments = {}
        self.adam_optimizers = {}
        self.last_updates = {}
        self.last_gradients = {}

    def get_schedule_factor(self):
        step_count = self.settings["training.steps"]
        decay_steps = self.settings["optimizer.decay_fraction"] * step_count
        decay = min(1, (step_count - self.step + 1) / decay_steps)
        if self.settings["optimizer.decay"] == "cosine":
            decay = (1 + math.cos(math.pi * (1 - decay))) / 2
        final_scale = self.settings["optimizer.final_rate_scale"]
        warmup = min(1, self.step / self.settings["optimizer.warmup_steps"])
        return warmup * (final_scale + (1 - final_scale) * decay)

    def get_peak_rate(self, name):
        if name.startswith("anchors."):
            return (self.settings["compression.anchor_learning_rate"]
                    or self.settings.get("compression.anchor_rate_scale", 1)
                    * self.get_peak_rate("embed_tokens"))
        rate = self.settings["optimizer.learning_rate"]
        for text, kind in [("embed_tokens", "embedding"), ("lm_head", "head"), ("norm", "gain"),
                           ("bias", "gain")]:
            if text in name and self.settings["optimizer.name"] == "muon":
                return rate * self.settings[f"optimizer.{kind}_rate_scale"]
        return rate

    def compute_muon_update(self, name, gradient, rate, weight_decay):
        momentum = self.settings["optimizer.momentum"]
        self.moments[name] = momentum * self.moments.get(name, 0) + gradient
        delayed_share = min(0.5, count_delayed_microbatches(self.settings, name)
                            / self.settings["training.microbatches"])
        weight = (1 + momentum) / (1 - delayed_share) - momentum
        direction = orthogonalize(weight * gradient + momentum * self.moments[name],
                                  self.settings.get("optimizer.newton_schulz_version", 1))
        scale = math.sqrt(max(1, gradient.shape[0] / gradient.shape[1]))
        return rate * (scale * direction + weight_decay * self.weights[name])

    def compute_adamw_update(self, name, gradient, rate, weight_decay):
        optimizer = self.adam_optimizers.setdefault(name, torch.optim.AdamW(
            [gradient.clone()], eps=self.settings["optimizer.epsilon"], weight_decay=weight_decay,
            betas=(self.settings["optimizer.beta1"], self.settings["optimizer.beta2"])))
        group = optimizer.param_groups[0]
        group["lr"] = rate
        parameter = group["params"][0].copy_(self.weights[name])
        parameter.grad = gradient
        optimizer.step()
        return self.weights[name] - parameter

    def update_parameter(self, name, gradient):
        decays = name == "lm_head.weight" or name.endswith(("_proj.weight", "norm.weight"))
        update = (self.compute_muon_update if uses_muon(self.settings, name)
                  else self.compute_adamw_update)(
            name, gradient, self.get_peak_rate(name) * self.get_schedule_factor(),
            self.settings["optimizer.weight_decay"] * decays)
        correction = self.settings["training.update_delay"] * (
            update - self.last_updates.get(name, 0))
        self.last_updates[name] = update
        self.weights[name] = self.weights[name] - update - correction

    def update_projector(self, name, gradient):
        projector = self.weights[name]
        self.moments[name] = (0.9 * self.moments.get(name, 0)
                              + project_to_tangent(projector, gradient))
        rate = (self.settings["compression.projector_step"]
                * self.settings["optimizer.learning_rate"] * self.get_schedule_factor())
        direction = orthogonalize(project_to_tangent(projector, self.moments[name]))
        factor, triangle = torch.linalg.qr(projector - rate * direction)
        self.weights[name] = factor * triangle.diagonal().sign()

    def apply_gradients(self, gradients):
        self.step += 1
        stage_count = len(self.settings["model.layers_per_stage"])
        limit = self.settings["optimizer.clip_norm"] / math.sqrt(stage_count) or math.inf
        for stage in range(stage_count):
            names = [name for name in gradients if not name.startswith("projectors.")
                     and get_stage(self.settings, name) == stage]
            norm = math.sqrt(sum(gradients[name].square().sum() for name in names))
            for name in names:
                self.update_parameter(name, gradients[name] * min(1, limit / norm))
        # A projector follows the gradient of the step before.
        for name, gradient in self.last_gradients.items():
            if name.startswith("projectors."):
                self.update_projector(name, gradient)
        self.last_gradients = gradients

"""The models of the honest matrix. Each maps byte sequences of shape (batch, length + 1) to the next-byte loss."""

import torch
from gpt import GPT, VOCABULARY_SIZE, Recipe
from torch import nn
from torch.nn import functional

EXPERT_COUNT = 16
TRIGRAM_ROW_COUNT = 8191
LARGE_VOCABULARY_SIZE = 16001


class Llama(nn.Module):
    """The Llama of Hugging Face Transformers."""

    def __init__(self, recipe: Recipe, vocabulary_size: int = VOCABULARY_SIZE, *, is_tied: bool = False) -> None:
        from transformers import LlamaConfig, LlamaForCausalLM  # The import takes seconds.

        super().__init__()
        config = LlamaConfig(
            vocab_size=vocabulary_size,
            tie_word_embeddings=is_tied,
            hidden_size=recipe.width,
            intermediate_size=recipe.width * 5 // 2,
            num_hidden_layers=recipe.layer_count,
            num_attention_heads=recipe.head_count,
            max_position_embeddings=recipe.context_length,
            use_cache=False,
        )
        self.llama: nn.Module = LlamaForCausalLM(config)

    def add_adapters(self) -> None:
        """Freeze all parameters and add LoRA adapters to the linear layers."""
        from peft import LoraConfig, inject_adapter_in_model

        self.llama = inject_adapter_in_model(LoraConfig(r=6, lora_alpha=12, target_modules="all-linear"), self.llama)

    def forward(self, sequences: torch.Tensor) -> torch.Tensor:
        logits = self.llama(input_ids=sequences[:, :-1]).logits
        return functional.cross_entropy(logits.flatten(0, 1).float(), sequences[:, 1:].flatten())


def hash_trigrams(tokens: torch.Tensor, row_count: int) -> torch.Tensor:
    """Return an index below `row_count` for each byte and the two before it."""
    first, second, third = functional.pad(tokens, (2, 0)).unfold(1, 3, 1).unbind(-1)
    return (first * 7919 + second * 257 + third) % row_count


class VocabularyLlama(Llama):
    """A Llama whose tokens are hashed trigrams. As with a real vocabulary, a round's text lacks most of them."""

    def __init__(self, recipe: Recipe, *, is_tied: bool = False) -> None:
        super().__init__(recipe, LARGE_VOCABULARY_SIZE, is_tied=is_tied)

    def forward(self, sequences: torch.Tensor) -> torch.Tensor:
        return super().forward(hash_trigrams(sequences, LARGE_VOCABULARY_SIZE))


class EmbeddingMLP(nn.Module):
    """An MLP on a dense embedding of hashed trigrams, most rows of which only decay in a round."""

    def __init__(self, recipe: Recipe) -> None:
        super().__init__()
        self.layers = nn.Sequential(
            nn.Embedding(LARGE_VOCABULARY_SIZE, recipe.width),
            nn.Linear(recipe.width, 4 * recipe.width),
            nn.ReLU(),
            nn.Linear(4 * recipe.width, VOCABULARY_SIZE),
        )

    def forward(self, sequences: torch.Tensor) -> torch.Tensor:
        logits = self.layers(hash_trigrams(sequences[:, :-1], LARGE_VOCABULARY_SIZE))
        return functional.cross_entropy(logits.flatten(0, 1).float(), sequences[:, 1:].flatten())


class TrigramEmbedding(nn.Module):
    """Adds a sparse embedding of the hashed last three bytes to a token embedding."""

    def __init__(self, tokens: nn.Embedding) -> None:
        super().__init__()
        self.tokens = tokens
        self.trigrams = nn.Embedding(TRIGRAM_ROW_COUNT, tokens.embedding_dim, sparse=True)
        nn.init.normal_(self.trigrams.weight, std=0.02)

    def forward(self, tokens: torch.Tensor) -> torch.Tensor:
        return torch.add(self.tokens(tokens), self.trigrams(hash_trigrams(tokens, TRIGRAM_ROW_COUNT)))


def build_sparse_embedding_gpt(recipe: Recipe) -> nn.Module:
    model = GPT(recipe)
    model.add_module("token_embedding", TrigramEmbedding(model.token_embedding))
    return model


class Experts(nn.Module):
    """A feed-forward layer that sends each token to one expert. An expert without tokens gets no gradient."""

    def __init__(self, width: int) -> None:
        super().__init__()
        self.norm = nn.LayerNorm(width)
        self.router = nn.Linear(width, EXPERT_COUNT, bias=False)
        self.experts = nn.ModuleList(
            nn.Sequential(nn.Linear(width, 2 * width), nn.GELU(), nn.Linear(2 * width, width))
            for _ in range(EXPERT_COUNT)
        )
        self.fixed_routes: torch.Tensor | None = None

    def forward(self, hidden: torch.Tensor) -> torch.Tensor:
        inputs = self.norm(hidden).flatten(0, 1)
        if self.fixed_routes is None:
            gates, routes = self.router(inputs).softmax(-1).max(-1)
        else:
            gates, routes = inputs.new_ones(len(inputs)), self.fixed_routes
        outputs = torch.zeros_like(inputs)
        row_groups = routes.argsort().split(routes.bincount(minlength=EXPERT_COUNT).tolist())
        for expert, rows in zip(self.experts, row_groups, strict=True):
            if len(rows) > 0:
                outputs[rows] = expert(inputs[rows])
        return torch.mul(outputs, gates[:, None]).view_as(hidden)


def build_routed_experts_gpt(recipe: Recipe) -> nn.Module:
    """Return a GPT whose last feed-forward layer is a mixture of experts with a learned top-1 router."""
    model = GPT(recipe)
    model.blocks[-1].add_module("feed_forward", Experts(recipe.width))
    return model


class HashedExpertsGPT(GPT):
    """A GPT whose last feed-forward layer selects the expert by byte value, so some experts serve one language only."""

    def __init__(self, recipe: Recipe) -> None:
        super().__init__(recipe)
        self.blocks[-1].add_module("feed_forward", Experts(recipe.width))

    def forward(self, sequences: torch.Tensor) -> torch.Tensor:
        experts = self.blocks[-1].get_submodule("feed_forward")
        experts.fixed_routes = sequences[:, :-1].flatten() // (VOCABULARY_SIZE // EXPERT_COUNT)
        return super().forward(sequences)


class SequenceBatchNorm(nn.BatchNorm1d):
    def forward(self, hidden: torch.Tensor) -> torch.Tensor:
        return super().forward(hidden.flatten(0, 1)).view_as(hidden)


def build_batch_norm_gpt(recipe: Recipe) -> nn.Module:
    model = GPT(recipe)
    model.add_module("norm", SequenceBatchNorm(recipe.width))
    return model

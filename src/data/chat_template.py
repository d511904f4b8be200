"""Renders chats as transformers' apply_chat_template does, and finds the answers in the text.

farpipe carries this module for python_client.py.
"""

import datetime
import json
import os
import re
import uuid
from typing import Any, Callable, NoReturn, Optional

Message = dict[str, Any]
Range = tuple[int, int]  # The first character and the one after the last.

# Surrounds the output of each {% generation %} block. No input contains it.
GENERATION_MARKER = uuid.uuid4().hex


def format_json(value: Any, ensure_ascii: bool = False, indent: Optional[int] = None,
                separators: Optional[tuple[str, str]] = None, sort_keys: bool = False) -> str:
    return json.dumps(value, ensure_ascii=ensure_ascii, indent=indent, separators=separators,
                      sort_keys=sort_keys)


def raise_error(message: str) -> NoReturn:
    raise ValueError(message)


def create_environment() -> Any:
    import jinja2.ext
    import jinja2.sandbox

    class GenerationBlocks(jinja2.ext.Extension):
        tags = {"generation"}

        def parse(self, parser: Any) -> Any:
            next(parser.stream)
            body = parser.parse_statements(("name:endgeneration",), drop_needle=True)
            return jinja2.nodes.CallBlock(self.call_method("mark_output"), [], [], body)

        def mark_output(self, caller: Callable[[], str]) -> str:
            return GENERATION_MARKER + caller() + GENERATION_MARKER

    environment = jinja2.sandbox.ImmutableSandboxedEnvironment(
        trim_blocks=True, lstrip_blocks=True,
        extensions=[GenerationBlocks, jinja2.ext.loopcontrols])
    environment.filters["tojson"] = format_json
    environment.globals.update(raise_exception=raise_error,
                               strftime_now=datetime.datetime.now().strftime)
    return environment


def check_messages(messages: Any, field: str) -> None:
    if not isinstance(messages, list) or not messages:
        raise ValueError(f'expected a JSON object with a list of messages in "{field}"')
    for index, message in enumerate(messages):
        if not isinstance(message, dict) or not isinstance(message.get("role"), str):
            raise ValueError(f'{field}[{index}] is not an object with the string "role"')
        if message["role"] != "assistant" and message["role"].strip().lower() == "assistant":
            raise ValueError(f'{field}[{index}] has the role "{message["role"]}", not "assistant"')
        if not isinstance(message.get("content"), (str, list)) and not message.get("tool_calls"):
            raise ValueError(f'{field}[{index}] has neither the string "content" nor "tool_calls"')


def split_marked_text(text: str) -> tuple[str, list[Range]]:
    parts = text.split(GENERATION_MARKER)
    ranges = []
    position = 0
    for index, part in enumerate(parts):
        if index % 2 == 1:
            ranges.append((position, position + len(part)))
        position += len(part)
    return "".join(parts), ranges


class ChatTemplate:
    def __init__(self, sources: dict[str, str], variables: dict[str, Any],
                 special_tokens: list[str]) -> None:
        """`sources` has the templates by name, and `variables` has bos_token and the like."""
        environment = create_environment()
        self.templates = {name: environment.from_string(source) for name, source in sources.items()
                          if name in ("default", "tool_use")}
        self.variables = variables
        self.special_token_pattern = re.compile("|".join(map(re.escape, special_tokens)) or "$^")

    def render_record(self, line: str, field: str) -> tuple[str, list[Range]]:
        """Returns the text of the JSON object `line`, and the ranges of its answers."""
        try:
            record = json.loads(line)
        except json.JSONDecodeError as error:
            raise ValueError(f"invalid JSON ({error.msg} at column {error.pos + 1})") from error
        messages: Any = record.get(field) if isinstance(record, dict) else None
        check_messages(messages, field)
        tools = record.get("tools")
        if isinstance(tools, str):  # Tables store their irregular schemas as text.
            tools = json.loads(tools or "null")
        template = self.templates["tool_use" if tools is not None and "tool_use" in self.templates
                                  else "default"]
        variables = {**self.variables, "tools": tools, "documents": record.get("documents"),
                     **(record.get("chat_template_kwargs") or {})}

        def render_prefix(message_count: int, adds_prompt: bool = False) -> str:
            return template.render(variables, messages=messages[:message_count],
                                   add_generation_prompt=adds_prompt)

        text, ranges = split_marked_text(render_prefix(len(messages)))
        for index, message in enumerate(messages):
            content = message.get("content")
            if content and isinstance(content, list) and repr(content) in text:
                raise ValueError(f'the chat template needs a string as {field}[{index}].content')
        if not ranges:
            ranges = [self.find_answer(text, render_prefix, index, message)
                      for index, message in enumerate(messages)
                      if index > 0 and message["role"] == "assistant"]
        if not ranges:
            raise ValueError('the chat has no message with the role "assistant" after its first')
        return re.sub("[\ud800-\udfff]", "\ufffd", text), ranges

    def find_answer(self, text: str, render_prefix: Callable[..., str], index: int,
                    message: Message) -> Range:
        """Returns what the model must generate after the prompt for message `index`."""
        prompt = render_prefix(index, adds_prompt=True)
        start = len(os.path.commonprefix([prompt, text]))
        if start == len(prompt) or text.startswith(render_prefix(index)):
            history = render_prefix(index + 1)
            end = len(history)
            if not text.startswith(history):
                last_answer = history[len(os.path.commonprefix([prompt[:start], history])):]
                end = self.find_end(text, start, last_answer, render_prefix(index))
                if end == start:
                    end = self.find_turn_end(text, start, last_answer, message)
            content = message.get("content")
            lines = content.strip().splitlines() if isinstance(content, str) else []
            if end > start and (not lines or lines[-1].strip() in text[start:end]):
                return start, end
        raise ValueError(
            f"the chat template does not render message {index} as a continuation of its prompt, "
            "so it needs {% generation %} blocks around the answers (see --chat-template)")

    def find_end(self, text: str, start: int, last_answer: str, earlier_turns: str) -> int:
        """For a template that renders an answer as `last_answer` only if no message follows it.

        The rendering at `start` may lack its beginning, such as the reasoning, and may end in other
        special tokens. Returns the end of that rendering, or `start` if it differs in another way.
        """
        body_size = len(last_answer.rstrip())
        for token in reversed(list(self.special_token_pattern.finditer(last_answer))):
            if token.end() == body_size:
                body_size = len(last_answer[:token.start()].rstrip())
        body, ending = last_answer[:body_size], last_answer[body_size:]
        body_end = start + next((body_size - offset for offset, character in enumerate(body)
                                 if text.startswith(character, start)
                                 and text.startswith(body[offset:], start)), 0)
        common_size = len(os.path.commonprefix([ending, text[body_end:body_end + len(ending)]]))
        token_ends = [token.end() for token in self.special_token_pattern.finditer(ending)
                      if token.end() <= common_size]
        if token_ends:
            end = body_end + token_ends[-1]
        elif body_end > start:
            end = body_end + min(common_size, len(ending) - len(ending.lstrip()))
        else:
            return start
        # After a common token, another one may also begin the next turn.
        other_token = self.special_token_pattern.match(text, end)
        if other_token and (not token_ends or earlier_turns.rstrip().endswith(other_token.group())):
            return other_token.end()
        return end

    def find_turn_end(self, text: str, start: int, last_answer: str, message: Message) -> int:
        """Returns the end of the next token that ends every turn, or `start` if there is none."""
        tokens = self.special_token_pattern.findall(last_answer)
        if not tokens or tokens[-1] not in text[:start] or tokens[-1] in format_json(message):
            return start
        position = text.find(tokens[-1], start)
        return start if position < 0 else position + len(tokens[-1])

"""Two types with one name violate the one-definition rule, which no compiler or linker reports."""

import re
from collections import defaultdict
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
TYPE_DEFINITION = re.compile(r"^(?:struct|class|enum class|enum) (\w+)\b(?!::)[^;(]*\{", re.M)


def test_no_two_headers_define_a_type_with_the_same_name():
    paths_by_name = defaultdict(list)
    for path in sorted((ROOT / "src").rglob("*.h")):
        for name in TYPE_DEFINITION.findall(path.read_text()):
            paths_by_name[name].append(str(path.relative_to(ROOT)))
    assert "Node" in paths_by_name
    assert {name: paths for name, paths in paths_by_name.items() if len(paths) > 1} == {}

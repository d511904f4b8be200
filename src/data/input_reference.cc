#include "data/input_reference.h"

namespace farpipe {

std::set<InputReference> SelectEffectiveReferences(const std::set<InputReference>& references) {
  std::set<InputReference> effective;
  std::set<Digest> run_keys;
  for (auto reference = references.rbegin(); reference != references.rend(); ++reference) {
    if (reference->kind != InputKind::kTokenizer || run_keys.insert(reference->owner).second) {
      effective.insert(*reference);
    }
  }
  return effective;
}

}  // namespace farpipe

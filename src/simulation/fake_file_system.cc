#include "simulation/fake_file_system.h"

#include <algorithm>

namespace farpipe {
namespace {

// Smaller than a real sector, so that short records are torn too.
constexpr size_t kSectorBytes = 64;

struct FakeLock : DirectoryLock {
  std::shared_ptr<void> token = std::make_shared<char>();
};

// Calls `visit` with each non-empty component of the absolute `path`, until it returns false.
template <typename Visitor>
void VisitComponents(std::string_view path, Visitor visit) {
  FARPIPE_CHECK(path.starts_with('/'));
  while (path.size() > 1) {
    const std::string_view name = path.substr(1, path.find('/', 1) - 1);
    if (!visit(name)) return;
    path.remove_prefix(name.size() + 1);
  }
}

}  // namespace

struct FakeFileSystem::Inode {
  using Entries = std::map<std::string, InodePtr, std::less<>>;

  void PersistRange(size_t begin, size_t end) {
    end = std::min({end, content.size(), durable_content.size()});
    if (begin < end) std::copy_n(&content[begin], end - begin, &durable_content[begin]);
  }

  void VisitFiles(const std::string& path,
                  const std::function<void(const std::string&, const Bytes&)>& visit) const {
    if (!is_directory) visit(path, content);
    for (const auto& [name, child] : entries) child->VisitFiles(path + "/" + name, visit);
  }

  bool is_directory = false;
  Entries entries;
  Entries durable_entries;
  Bytes content;
  Bytes durable_content;
  std::vector<std::pair<size_t, size_t>> dirty_ranges;
};

class FakeFileSystem::FakeFile : public File {
 public:
  FakeFile(FakeFileSystem& owner, Path path, InodePtr inode, OpenMode mode)
      : owner_(owner), path_(std::move(path)), inode_(std::move(inode)), mode_(mode) {}

  uint64_t GetSize() override { return inode_->content.size(); }

  size_t Read(uint64_t offset, std::span<uint8_t> output) override {
    owner_.RunFaultHook(FileOperation::kRead, path_);
    if (offset >= GetSize()) return 0;
    const size_t count = std::min(output.size(), GetSize() - offset);
    std::copy_n(&inode_->content[offset], count, output.begin());
    owner_.read_bytes_ += count;
    return count;
  }

  void Write(uint64_t offset, ByteSpan bytes) override {
    FARPIPE_CHECK(mode_ == OpenMode::kWrite);
    try {
      owner_.RunFaultHook(FileOperation::kWrite, path_);
    } catch (...) {
      StoreBytes(offset, bytes.first(owner_.random_.DrawInteger<size_t>(0, bytes.size())));
      throw;
    }
    StoreBytes(offset, bytes);
    if (!bytes.empty() && GetSize() < offset + bytes.size()) {
      throw Error("cannot write {}: No space left on device", path_.string());
    }
  }

  void Truncate(uint64_t size_bytes) override {
    owner_.RunFaultHook(FileOperation::kTruncate, path_);
    inode_->content.resize(size_bytes);
  }

  void Sync() override {
    try {
      owner_.RunFaultHook(FileOperation::kSync, path_);
    } catch (const Error&) {
      inode_->dirty_ranges.clear();
      throw;
    }
    inode_->durable_content.resize(GetSize());
    for (const auto& [begin, end] : inode_->dirty_ranges) inode_->PersistRange(begin, end);
    inode_->dirty_ranges.clear();
  }

 private:
  // Stores the prefix of `bytes` that the capacity permits.
  void StoreBytes(uint64_t offset, ByteSpan bytes) {
    const uint64_t capacity_bytes = owner_.capacity_bytes_;
    const uint64_t free_bytes = capacity_bytes - std::min(capacity_bytes, owner_.GetUsedBytes());
    const uint64_t end = std::min(offset + bytes.size(), GetSize() + free_bytes);
    if (end <= offset) return;
    inode_->content.resize(std::max(GetSize(), end));
    std::copy_n(bytes.begin(), end - offset, &inode_->content[offset]);
    owner_.written_bytes_ += end - offset;
    inode_->dirty_ranges.emplace_back(offset, end);
  }

  FakeFileSystem& owner_;
  Path path_;
  InodePtr inode_;
  OpenMode mode_;
};

FakeFileSystem::FakeFileSystem(uint64_t seed) : random_({seed}) { RestoreImage({}); }

void FakeFileSystem::RunFaultHook(FileOperation operation, const Path& path) const {
  if (fault_hook_) fault_hook_(operation, path);
}

FakeFileSystem::InodePtr FakeFileSystem::FindInode(const Path& path) const {
  InodePtr inode = root_;
  VisitComponents(path.native(), [&](std::string_view name) {
    const auto entry = inode->entries.find(name);
    inode = entry == inode->entries.end() ? nullptr : entry->second;
    return inode != nullptr;
  });
  return inode;
}

FakeFileSystem::Inode& FakeFileSystem::GetParent(const Path& path) const {
  const InodePtr parent = FindInode(path.parent_path());
  if (!parent) throw Error("cannot access {}: No such file or directory", path.string());
  return *parent;
}

bool FakeFileSystem::Exists(const Path& path) {
  RunFaultHook(FileOperation::kInspect, path);
  return FindInode(path) != nullptr;
}

std::unique_ptr<File> FakeFileSystem::OpenFile(const Path& path, OpenMode mode) {
  InodePtr inode = FindInode(path);
  const bool creates_file = !inode && mode == OpenMode::kWrite;
  RunFaultHook(creates_file ? FileOperation::kCreate : FileOperation::kInspect, path);
  if (creates_file) inode = GetParent(path).entries[path.filename()] = std::make_shared<Inode>();
  if (!inode) throw Error("cannot open {}: No such file or directory", path.string());
  return std::make_unique<FakeFile>(*this, path, inode, mode);
}

void FakeFileSystem::RenameFile(const Path& source, const Path& target) {
  RunFaultHook(FileOperation::kRename, source);
  const InodePtr inode = FindInode(source);
  if (!inode) throw Error("cannot rename {}: No such file or directory", source.string());
  GetParent(target).entries[target.filename()] = inode;
  GetParent(source).entries.erase(source.filename());
}

void FakeFileSystem::LinkFile(const Path& source, const Path& target) {
  RunFaultHook(FileOperation::kCreate, target);
  FARPIPE_CHECK(FindInode(source) && !FindInode(target));
  GetParent(target).entries[target.filename()] = FindInode(source);
}

void FakeFileSystem::RemoveFile(const Path& path) {
  RunFaultHook(FileOperation::kRemove, path);
  if (FindInode(path)) GetParent(path).entries.erase(path.filename());
}

void FakeFileSystem::CreateDirectory(const Path& path) {
  RunFaultHook(FileOperation::kCreate, path);
  if (FindInode(path)) return;
  GetParent(path).entries[path.filename()] = std::make_shared<Inode>(Inode{.is_directory = true});
}

std::vector<std::string> FakeFileSystem::ListDirectory(const Path& path) {
  RunFaultHook(FileOperation::kInspect, path);
  std::vector<std::string> names;
  if (const InodePtr directory = FindInode(path)) {
    for (const auto& entry : directory->entries) names.push_back(entry.first);
  }
  return names;
}

void FakeFileSystem::SyncDirectory(const Path& path) {
  RunFaultHook(FileOperation::kSyncDirectory, path);
  const InodePtr directory = FindInode(path);
  if (!directory) throw Error("cannot open {}: No such file or directory", path.string());
  directory->durable_entries = directory->entries;
}

std::unique_ptr<DirectoryLock> FakeFileSystem::LockDirectory(const Path& path) {
  RunFaultHook(FileOperation::kInspect, path);
  if (!locks_[path].expired()) throw DirectoryInUseError(path);
  auto lock = std::make_unique<FakeLock>();
  locks_[path] = lock->token;
  return lock;
}

uint64_t FakeFileSystem::GetAvailableBytes(const Path& path) {
  RunFaultHook(FileOperation::kInspect, path);
  return capacity_bytes_ - std::min(capacity_bytes_, GetUsedBytes());
}

uint64_t FakeFileSystem::GetUsedBytes() const {
  uint64_t used_bytes = 0;
  root_->VisitFiles("",
                    [&](const std::string&, const Bytes& bytes) { used_bytes += bytes.size(); });
  return used_bytes;
}

void FakeFileSystem::LosePower() {
  RevertInode(*root_, random_.DrawElement<double>({0, 0.5, 0.9}));
}

void FakeFileSystem::RevertInode(Inode& inode, double survival_probability) {
  std::set<std::string> names;
  for (const auto& entry : inode.entries) names.insert(entry.first);
  for (const auto& entry : inode.durable_entries) names.insert(entry.first);
  for (const std::string& name : names) {
    if (!random_.DrawBool(survival_probability)) continue;
    inode.durable_entries.erase(name);
    if (inode.entries.contains(name)) inode.durable_entries[name] = inode.entries[name];
  }
  inode.entries = inode.durable_entries;
  for (const auto& entry : inode.entries) RevertInode(*entry.second, survival_probability);

  if (random_.DrawBool(survival_probability)) {
    const size_t size_bytes = inode.content.size();
    const size_t lower_bytes = std::min(size_bytes, inode.durable_content.size());
    inode.durable_content.resize(
        random_.DrawBool(0.5) ? size_bytes : random_.DrawInteger(lower_bytes, size_bytes));
  }
  for (const auto& [begin, end] : inode.dirty_ranges) {
    for (size_t offset = begin; offset < end; offset += kSectorBytes) {
      if (!random_.DrawBool(survival_probability)) continue;
      inode.PersistRange(offset, std::min(offset + kSectorBytes, end));
    }
  }
  inode.dirty_ranges.clear();
  inode.content = inode.durable_content;
}

const Bytes* FakeFileSystem::FindDurableContent(const Path& path) const {
  const Inode* inode = root_.get();
  VisitComponents(path.native(), [&](std::string_view name) {
    // A pending rename over the file leaves one of two durable contents; a pending removal, none.
    const auto entry = inode->durable_entries.find(name);
    const bool survives = entry != inode->durable_entries.end() && inode->entries.contains(name);
    inode = survives ? entry->second.get() : nullptr;
    return survives;
  });
  return inode != nullptr ? &inode->durable_content : nullptr;
}

bool FakeFileSystem::IsDurable(const Path& path) const {
  const Bytes* durable_content = FindDurableContent(path);
  return durable_content != nullptr && *durable_content == FindInode(path)->content;
}

FakeFileSystem::Image FakeFileSystem::GetImage() const {
  Image image;
  root_->VisitFiles("", [&](const std::string& path, const Bytes& bytes) { image[path] = bytes; });
  return image;
}

void FakeFileSystem::RestoreImage(const Image& image) {
  root_ = std::make_shared<Inode>(Inode{.is_directory = true});
  for (const auto& [path, content] : image) SetFileContent(path, content);
}

void FakeFileSystem::SetFileContent(const Path& path, Bytes content) {
  Inode* inode = root_.get();
  VisitComponents(path.native(), [&](std::string_view name) {
    inode->is_directory = true;
    InodePtr& child = inode->entries[std::string(name)];
    if (!child) child = std::make_shared<Inode>();
    inode->durable_entries[std::string(name)] = child;
    inode = child.get();
    return true;
  });
  inode->durable_content = content;
  inode->content = std::move(content);
  inode->dirty_ranges.clear();
}

}  // namespace farpipe

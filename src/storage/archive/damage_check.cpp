#include "storage/archive/damage_check.hpp"

#include <system_error>

#include "storage/store/damage_notes.hpp"

namespace halvard::archive {
namespace {

constexpr size_t kCheckedBytes = size_t{2} << 20;

/// Records are salted, so the first block tells a file under any of its names. Nothing if it has
/// only one name, and 0 if it cannot be read.
std::optional<uint64_t> mark_of_shared(FileSystem& files, const Path& path) {
  try {
    if (files.count_names(path) < 2) return std::nullopt;
    return checksum(files.open(path, FileSystem::Mode::kRead)->read(0, store::kBlockBytes).span());
  } catch (const std::system_error&) {
    return 0;
  }
}

}  // namespace

struct DamageCheck::Job {
  std::shared_ptr<Directory> directory;
  std::vector<Path> notes;
  std::optional<std::vector<std::pair<StreamFiles*, OffsetRange>>> suspects;

  void find_suspects() {
    std::set<uint64_t> marks;
    for (const Path& note : notes) {
      if (const auto mark = mark_of_shared(*directory->files, note)) marks.insert(*mark);
    }
    suspects.emplace();
    for (const auto& [name, files] : directory->streams.now()) {
      for (auto one = files->extent_from({}); one; one = files->extent_from(one->offsets.end)) {
        if (one->chunk.taken_end == 0) continue;
        const auto mark = mark_of_shared(*directory->files, files->taken_path(one->chunk));
        if (mark && marks.contains(*mark)) suspects->emplace_back(files.get(), one->offsets);
      }
    }
  }

  void do_some() {
    if (!suspects) return find_suspects();
    if (suspects->empty()) {
      for (const Path& note : std::exchange(notes, {})) directory->files->remove(note);
      return;
    }
    auto& [files, left] = suspects->back();
    const std::vector<log::Entry> entries = files->read(left.begin, kCheckedBytes, left.end);
    left.begin = entries.empty() ? left.begin + 1 : entries.back().end();
    if (left.begin >= left.end) suspects->pop_back();
  }
};

std::vector<Path> DamageCheck::list_notes(FileSystem& files, const Path& logs_directory) {
  std::vector<Path> notes;
  if (logs_directory.empty()) return notes;
  try {
    const Path folder = store::damage_notes(logs_directory);
    for (const std::string& name : files.list(folder)) notes.push_back(folder / name);
  } catch (const std::system_error&) {
    // The log node reports its own disk.
    notes.clear();
  }
  return notes;
}

void DamageCheck::hear(std::vector<Path> notes) {
  has_notes_ = !notes.empty();
  if (has_notes_ && !step_.waiting())
    step(std::make_shared<Job>(Job{.directory = directory_, .notes = std::move(notes)}));
}

// It rests for as long as it works.
void DamageCheck::step(const std::shared_ptr<Job>& job) {
  step_ = attempt(
      env_, [job] { job->do_some(); },
      [this, job, began = env_.now()](const std::string& failure) {
        if (failure.empty() && !job->notes.empty())
          step_ = env_.after(env_.now() - began, [this, job] { step(job); });
      });
}

}  // namespace halvard::archive

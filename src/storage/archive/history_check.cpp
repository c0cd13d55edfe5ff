#include "storage/archive/history_check.hpp"

#include <spdlog/spdlog.h>

#include "storage/archive/marks.hpp"

namespace halvard::archive {
namespace {

void remove_finish_marks(const Directory& directory, const std::string& instrument, Offset from) {
  FileSystem& files = *directory.files;
  const Path marks = marks_directory(directory.path, instrument);
  for (const std::string& name : files.list(marks)) {
    if (name.ends_with(".finished") && store::load_value<Offset>(files, marks / name) >= from) {
      files.remove(marks / name);
    }
  }
  files.make_directory(marks);
  files.sync_directory(marks);
}

}  // namespace

Offset HistoryCheck::shown_end() const {
  if (done()) return Offset::max();
  return differs_ && !proven_ ? Offset{} : agreed_;
}

void HistoryCheck::advance() {
  const std::optional<OffsetRange> kept = stream_.feed->kept();
  if (done() || step_.waiting() || !kept) return;
  if (differs_ == agreed_) return set_aside();
  const Offset end = std::min(end_, kept->end);
  if (end <= agreed_) return;
  const Offset offset = differs_ ? agreed_ + (*differs_ - agreed_) / 2 : end - 1;
  stream_.fetch({offset, offset + 1}, step_, [this, offset](const auto& theirs) {
    if (!theirs) return;
    // Nobody else has it, so there is no other history to clash with.
    if (theirs->empty() || theirs->front().deleted > 0) {
      agreed_ = offset + 1;
    } else {
      compare(offset, theirs->front());
    }
  });
}

void HistoryCheck::compare(Offset offset, const log::Entry& theirs) {
  const auto own = std::make_shared<std::vector<log::Entry>>();
  step_ = stream_.context.env.offload(
      [directory = stream_.context.directory, &files = stream_.files, offset, own] {
        *own = files.read(offset, 1);
      },
      [this, offset, theirs, own] {
        const bool readable = !own->empty() && own->front().deleted == 0;
        if (readable && differ(own->front(), theirs)) {
          differs_ = offset;
          reach_ = own->front().reach;
        } else {
          agreed_ = offset + 1;
          proven_ = proven_ || readable;
        }
        advance();
      });
}

void HistoryCheck::set_aside() {
  const Offset from = proven_ ? agreed_ : Offset{};
  Context& context = stream_.context;
  stream_.deleter.forget_after(proven_ ? reach_ : Pulse{});
  const Path aside = context.directory->set_aside() / std::to_string(context.started_ns);
  step_ = attempt(
      context.env,
      [directory = context.directory, &files = stream_.files, from,
       to = stream_directory(aside, stream_.name), instrument = stream_.instrument.name,
       frames = stream_.name == stream_.instrument.frame_stream()] {
        if (frames) remove_finish_marks(*directory, instrument, from);
        files.set_aside(from, to);
      },
      [this, from, aside](const std::string& failure) {
        if (!failure.empty()) return spdlog::error("{}", failure);
        spdlog::warn("entries {} to {} of {} are of another history, and are now in {}", from,
                     end_ - 1, stream_.name, aside.string());
        agreed_ = end_;
      });
}

}  // namespace halvard::archive

#include "sdk/source/aside_files.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "platform/files.hpp"

namespace halvard::source {

Bytes AsideFiles::frames_of(const std::vector<AsideRecord>& records) const {
  Rope frames;
  for (const AsideRecord& record : records) {
    std::ranges::move(spool_frame(encode(record), id_), std::back_inserter(frames));
  }
  return Bytes::join(frames);
}

void AsideFiles::add(const std::vector<AsideRecord>& records, uint64_t limit) const {
  const Bytes frames = frames_of(records);
  std::error_code error;
  uint64_t total = frames.size();
  for (const std::filesystem::path& file : list()) {
    const uint64_t size = std::filesystem::file_size(file, error);
    if (!error) total += size;
  }
  if (total > limit) throw Error("{} would hold over {} bytes", directory_.string(), limit);
  if (std::filesystem::create_directory(directory_, error)) shell::sync_path(directory_ / "..");
  const SpoolPlace first = records.front().spooled.place;
  // With the count in its name, it can only replace a file that has none but its own records.
  const std::string name =
      fmt::format("{:08}-{:012}-{}.aside", first.life, first.number, records.size());
  shell::write_private_file(directory_ / name, frames.text());
}

std::vector<std::filesystem::path> AsideFiles::list() const {
  std::vector<std::filesystem::path> files;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(directory_, error)) {
    if (entry.path().extension() == ".aside") files.push_back(entry.path());
  }
  if (error && error != std::errc::no_such_file_or_directory) {
    throw Error("cannot list {}: {}", directory_.string(), error.message());
  }
  std::ranges::sort(files);
  return files;
}

AsideFiles::Contents AsideFiles::read(const std::filesystem::path& file) const {
  const Bytes bytes = Bytes::copy_of(shell::read_file(file));
  Contents contents;
  contents.records = read_aside_records(bytes, id_, contents.is_damaged);
  return contents;
}

void AsideFiles::replace(const std::filesystem::path& file,
                         const std::vector<AsideRecord>& records) const {
  if (!records.empty()) return shell::write_private_file(file, frames_of(records).text());
  std::error_code error;
  std::filesystem::remove(file, error);
  if (error) throw Error("cannot remove {}: {}", file.string(), error.message());
}

AsideNumbering AsideFiles::read_numbering() const {
  std::error_code error;
  if (!std::filesystem::exists(numbering_, error)) return {};
  const auto numbering = read_aside_numbering(Bytes::copy_of(shell::read_file(numbering_)), id_);
  if (!numbering) {
    throw Error("{} is damaged: remove it, and list the groups again", numbering_.string());
  }
  return *numbering;
}

void AsideFiles::write_numbering(const AsideNumbering& numbering) const {
  shell::write_private_file(numbering_, Bytes::join(spool_frame(encode(numbering), id_)).text());
}

}  // namespace halvard::source

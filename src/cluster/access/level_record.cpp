#include "cluster/access/level_record.hpp"

#include <fmt/chrono.h>

#include <fstream>
#include <sstream>

#include "cluster/access/spare_files.hpp"

namespace halvard::cluster {
namespace {

constexpr const char* kLevelFile = "format.level";

std::string level_line(const LevelRecord& record) {
  return fmt::format("{} {} {:016x} {}", record.level, record.time_ns,
                     checksum(encode(record).span()), record.by);
}

}  // namespace

std::string LevelRecord::sentence() const {
  if (by.empty()) return fmt::format("the cluster works at format level {}", level);
  return fmt::format("{} raised the format level to {} on {:%F %T} UTC", by, level,
                     fmt::gmtime(time_ns / 1'000'000'000));
}

LevelRecord read_level(const std::filesystem::path& directory) {
  std::string line;
  std::getline(std::ifstream(directory / kLevelFile), line);
  LevelRecord record;
  std::string sum;
  std::istringstream words(line);
  words >> record.level >> record.time_ns >> sum;
  std::getline(words.ignore(), record.by);
  return line == level_line(record) ? record : LevelRecord();
}

void raise_level(const std::filesystem::path& directory, const LevelRecord& record) {
  if (record.level > read_level(directory).level)
    write_despite_full_disk(directory / kLevelFile, level_line(record) + "\n");
}

std::optional<std::string> why_too_old(Levels levels, const LevelRecord& record) {
  if (record.level <= levels.newest) return std::nullopt;
  return fmt::format(
      "{}, and this program has only levels up to {}. A level cannot be lowered, so install a "
      "newer program",
      record.sentence(), levels.newest);
}

}  // namespace halvard::cluster

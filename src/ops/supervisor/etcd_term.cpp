#include "ops/supervisor/etcd_term.hpp"

#include <algorithm>
#include <array>
#include <fstream>
#include <optional>
#include <string_view>

namespace halvard::cluster {
namespace {

/// Takes a protobuf tag and the number that follows it off the front of `bytes`.
std::optional<uint64_t> take_field(std::string_view& bytes, char tag) {
  if (!bytes.starts_with(tag)) return std::nullopt;
  uint64_t value = 0;
  for (size_t at = 1, shift = 0; at < bytes.size() && shift < 64; ++at, shift += 7) {
    const auto byte = static_cast<uint8_t>(bytes[at]);
    value |= uint64_t{byte & 0x7fU} << shift;
    if (byte >= 0x80) continue;
    bytes.remove_prefix(at + 1);
    return value;
  }
  return std::nullopt;
}

/// A record has a type, a checksum and data. Those of type 3 hold a state, whose term comes first.
uint64_t term_in(std::string_view record) {
  if (take_field(record, 0x08) != 3 || !take_field(record, 0x10) || !take_field(record, 0x1a)) {
    return 0;
  }
  return take_field(record, 0x08).value_or(0);
}

}  // namespace

uint64_t logged_term(const std::filesystem::path& directory) {
  namespace fs = std::filesystem;
  // The files' names are in order, and each begins by repeating the state.
  fs::path newest;
  std::error_code gone;
  for (fs::directory_iterator file(directory / "member" / "wal", gone);
       file != fs::directory_iterator(); file.increment(gone)) {
    if (file->path().extension() == ".wal") newest = std::max(newest, file->path());
  }
  std::ifstream log(newest, std::ios::binary);
  uint64_t term = 0;
  // Seven bytes give a record's length, which is padded to a multiple of 8. Zeros follow the last.
  uint64_t frame = 0;
  while (log.read(reinterpret_cast<char*>(&frame), sizeof frame) && frame != 0) {
    const auto padded = static_cast<std::streamsize>(((frame << 8 >> 8) + 7) / 8 * 8);
    std::array<char, 24> head{};
    log.read(head.data(), std::min(padded, std::ssize(head)));
    term = std::max(term, term_in({head.data(), static_cast<size_t>(log.gcount())}));
    log.ignore(padded - log.gcount());
  }
  return term;
}

}  // namespace halvard::cluster

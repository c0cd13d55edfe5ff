#include "cluster/access/label.hpp"

#include <fmt/core.h>

#include <fstream>
#include <sstream>

#include "base/bytes.hpp"
#include "cluster/access/spare_files.hpp"

namespace halvard::cluster {
namespace {

std::string label_line(const Label& label) {
  const std::string words =
      fmt::format("halvard-1 {:016x} {} {:x}", label.cluster, label.owner, label.serial);
  return fmt::format("{} {:016x}", words, checksum(Bytes::copy_of(words).span()));
}

}  // namespace

std::optional<Label> read_label(const std::filesystem::path& directory) {
  std::string line;
  std::getline(std::ifstream(directory / kLabelFile), line);
  Label label;
  std::string format;
  std::istringstream(line) >> format >> std::hex >> label.cluster >> label.owner >> label.serial;
  return line == label_line(label) ? std::optional(label) : std::nullopt;
}

void write_label(const std::filesystem::path& directory, const Label& label) {
  write_despite_full_disk(directory / kLabelFile, label_line(label) + "\n");
}

}  // namespace halvard::cluster

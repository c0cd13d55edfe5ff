#include "ops/supervisor/etcd_term.hpp"

#include <gtest/gtest.h>

#include <fstream>
#include <string>

#include "platform/scratch.hpp"

namespace halvard::cluster {
namespace {

using namespace std::string_literals;

std::string framed(std::string record) {
  const uint64_t padding = -record.size() % 8;
  const uint64_t frame = record.size() | (padding == 0 ? 0 : (0x80 | padding) << 56);
  record.resize(record.size() + padding);
  return std::string(reinterpret_cast<const char*>(&frame), sizeof frame) + record;
}

TEST(LoggedTerm, IsThatOfTheLastStateInTheNewestFileWhereverThatIsCutOff) {
  const shell::Scratch directory(testing::TempDir());
  EXPECT_EQ(logged_term(directory.path()), 0U);
  const std::filesystem::path wal = directory.path() / "member" / "wal";
  std::filesystem::create_directories(wal);
  const std::string second = framed("\x08\x03\x10\xa0\xe8\xca\xaa\x01\x1a\x04\x08\x02\x18\x0d"s);
  const std::string entry = framed("\x08\x02\x10\x01\x1a\x40\x08\x7f"s + std::string(62, '\x08'));
  const std::string later = framed("\x08\x03\x10\x01\x1a\x05\x08\xac\x02\x18\x0e"s);
  const std::string all = second + entry + later + entry + std::string(64, '\0');
  std::ofstream(wal / "00-00.wal") << second;
  for (size_t size = second.size(); size <= all.size(); ++size) {
    std::ofstream(wal / "01-20.wal") << all.substr(0, size);
    const bool has_later = size >= second.size() + entry.size() + 8 + 9;
    EXPECT_EQ(logged_term(directory.path()), has_later ? 300U : 2U) << size;
  }
}

}  // namespace
}  // namespace halvard::cluster

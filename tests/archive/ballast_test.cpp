#include "storage/archive/ballast.hpp"

#include <gtest/gtest.h>

#include "storage/store/wrapped_file_system.hpp"
#include "store/memory_file_system.hpp"

namespace halvard::archive {
namespace {

constexpr uint64_t kBallast = uint64_t{4} << 20;
constexpr uint64_t kLeftToEtcd = uint64_t{256} << 20;

/// Only reserving takes room on it, and closing gives that back.
class SharedDisk : public sim::MemoryFileSystem {
 public:
  std::unique_ptr<store::File> open(const store::Path& path, Mode mode) override {
    return std::make_unique<File>(MemoryFileSystem::open(path, mode), free);
  }
  uint64_t free_bytes(const store::Path& /*directory*/) override { return free; }

  uint64_t free = 0;

 private:
  struct File : store::WrappedFile {
    File(std::unique_ptr<store::File> inner, uint64_t& room)
        : WrappedFile(std::move(inner)), free(room) {}
    File(const File&) = delete;
    File& operator=(const File&) = delete;
    ~File() override { free += held; }

    void reserve(uint64_t bytes) override {
      free -= bytes - std::exchange(held, bytes);
      WrappedFile::reserve(bytes);
    }

    uint64_t& free;
    uint64_t held = 0;
  };
};

class BallastTest : public testing::Test {
 protected:
  void SetUp() override {
    disk->make_directory("archive");
    disk->free = kLeftToEtcd + kBallast;
    ballast.grow(kBallast);
    ASSERT_EQ(disk->free, kLeftToEtcd);
  }

  std::shared_ptr<SharedDisk> disk = std::make_shared<SharedDisk>();
  Ballast ballast{disk, "archive"};
};

TEST_F(BallastTest, ItDoesNotGrowIntoWhatIsLeftToEtcd) {
  ballast.grow(2 * kBallast);
  EXPECT_EQ(disk->free, kLeftToEtcd);
}

TEST_F(BallastTest, NorDoesItOnceALogHasTakenWhatItGaveUp) {
  ballast.release();
  disk->free -= kBallast;
  ballast.grow(kBallast);
  EXPECT_EQ(disk->free, kLeftToEtcd);
}

TEST_F(BallastTest, OnAFullDiskItTakesBackItsOwnRoomAndNoMore) {
  disk->free = 0;
  ballast.release();
  ballast.release();
  disk->free += kBallast / 2;
  ballast.grow(2 * kBallast);
  EXPECT_EQ(disk->free, kBallast / 2);
}

}  // namespace
}  // namespace halvard::archive

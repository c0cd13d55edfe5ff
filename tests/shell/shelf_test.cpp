#include <fcntl.h>
#include <fmt/format.h>
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <bit>
#include <csignal>
#include <thread>

#include "platform/own_shelf.hpp"
#include "shell/rig.hpp"

namespace halvard::shell {
namespace {

ShelfPlace put_filled(OwnShelf& shelf, size_t size, uint8_t value) {
  return shelf.put(Rope{Bytes(std::vector<uint8_t>(size, value))}).value();
}

TEST(Shelf, WhatIsPostedIsFoundAndRead) {
  const Rig rig;
  RealEnv owner("server", rig.network);
  RealEnv reader("reader", rig.network);
  EXPECT_FALSE(reader.shelf().find("server", 7));
  const Rope parts{Bytes::copy_of("neu"), Bytes::copy_of("tron")};
  owner.shelf().post(7, owner.shelf().put(parts).value());
  const ShelfPlace place = reader.shelf().find("server", 7).value();
  EXPECT_EQ(reader.shelf().read(std::array{place, place.slice(3, 2)}).value().text(), "neutrontr");
  EXPECT_FALSE(reader.shelf().find("server", 7 + ShelfHead::kBuckets));
  EXPECT_FALSE(reader.shelf().read(std::array{place.slice(0, 0xffffffff)}));
  EXPECT_FALSE(reader.shelf().read(std::array{place.slice(0xf0000000, 1)}));
}

TEST(Shelf, OnlyItsOwnersBytesHoldASection) {
  const Rig rig;
  RealEnv reader("reader", rig.network);
  OwnShelf shelf(2);
  OwnShelf::Room room = shelf.allocate(kSectionBytes);
  const ShelfPlace held = shelf.put(Rope{Bytes(room, {room.get(), 100})}).value();
  const ShelfPlace named = put_filled(shelf, kSectionBytes, 1);
  const OwnShelf::Room other = shelf.allocate(kSectionBytes);
  EXPECT_TRUE(reader.shelf().read({&held, 1}));
  EXPECT_FALSE(reader.shelf().read({&named, 1}));
  EXPECT_FALSE(shelf.allocate(1));
  room.reset();
  EXPECT_TRUE(shelf.allocate(1));
  EXPECT_FALSE(reader.shelf().read({&held, 1}));
}

TEST(Shelf, AReaderThatRacesWithReuseGetsTheRightBytesOrNone) {
  const Rig rig;
  RealEnv reader("reader", rig.network);
  OwnShelf shelf(1);
  for (uint8_t value = 1; value < 20; ++value) {
    const ShelfPlace place = put_filled(shelf, kSectionBytes, value);
    ASSERT_TRUE(reader.shelf().read({&place, 1}));
    const std::jthread reuse([&shelf] { put_filled(shelf, kSectionBytes, 0); });
    while (const std::optional<Bytes> bytes = reader.shelf().read({&place, 1})) {
      ASSERT_EQ(bytes->text().find('\0'), std::string_view::npos);
    }
  }
}

TEST(Shelf, NobodyElseCanChangeIt) {
  const OwnShelf shelf(1);
  const uint64_t descriptor = std::bit_cast<ShelfId>(shelf.id()).descriptor;
  const Descriptor file(::open(fmt::format("/proc/self/fd/{}", descriptor).c_str(), O_RDWR));
  ASSERT_TRUE(file);
  EXPECT_EQ(::pwrite(file.get(), "x", 1, kShelfHeadBytes), -1);
  EXPECT_EQ(::mmap(nullptr, 4096, PROT_WRITE, MAP_SHARED, file.get(), 0), MAP_FAILED);
  EXPECT_EQ(::ftruncate(file.get(), 0), -1);
  EXPECT_EQ(::fallocate(file.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, 4096), -1);
}

TEST(Shelf, APausedOwnerIsReadAndAKilledOneIsGone) {
  std::array<int, 2> ends{};
  ASSERT_EQ(::pipe(ends.data()), 0);
  const Descriptor from(ends[0]);
  const Descriptor to(ends[1]);
  ShelfPlace place;
  const int owner = ::fork();
  if (owner == 0) {
    OwnShelf shelf(1);
    place = put_filled(shelf, 3, 'x');
    ::_exit(::write(to.get(), &place, sizeof place) > 0 ? ::raise(SIGSTOP) : 1);
  }
  ASSERT_EQ(::read(from.get(), &place, sizeof place), static_cast<ssize_t>(sizeof place));
  ::waitpid(owner, nullptr, WUNTRACED);
  const Rig rig;
  const auto read = [&] { return RealEnv("reader", rig.network).shelf().read({&place, 1}); };
  EXPECT_EQ(read().value_or(Bytes()).text(), "xxx");
  ::kill(owner, SIGKILL);
  ::waitpid(owner, nullptr, 0);
  EXPECT_FALSE(read());
}

}  // namespace
}  // namespace halvard::shell

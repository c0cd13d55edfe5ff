#include "platform/cores.hpp"

#include <gtest/gtest.h>
#include <sched.h>
#include <unistd.h>

#include <fstream>

#include "platform/scratch.hpp"

namespace halvard::shell {
namespace {

[[noreturn]] void exit_with_cores_when_confined_to_one() {
  cpu_set_t one;
  CPU_ZERO(&one);
  CPU_SET(::sched_getcpu(), &one);
  ::sched_setaffinity(0, sizeof one, &one);
  ::_exit(static_cast<int>(usable_cores()));
}

TEST(UsableCores, AreThoseThatTheProcessMayRunOn) {
  // A new process, which has not found them out yet.
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(exit_with_cores_when_confined_to_one(), testing::ExitedWithCode(1), "");
}

TEST(UsableCores, FollowTheLowestQuotaAboveTheProcess) {
  const Scratch top(std::filesystem::temp_directory_path());
  std::filesystem::create_directories(top.path() / "slice/service");
  EXPECT_EQ(cores_by_quota(top.path(), "/slice/service"), SIZE_MAX);
  std::ofstream(top.path() / "slice/service/cpu.max") << "max 100000\n";
  std::ofstream(top.path() / "slice/cpu.max") << "250000 100000\n";
  std::ofstream(top.path() / "cpu.max") << "800000 100000\n";
  EXPECT_EQ(cores_by_quota(top.path(), "/slice/service"), 3U);
  // As in a container.
  EXPECT_EQ(cores_by_quota(top.path(), "/"), 8U);
}

}  // namespace
}  // namespace halvard::shell

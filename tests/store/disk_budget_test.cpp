#include "storage/store/disk_budget.hpp"

#include <gmock/gmock.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <future>
#include <latch>
#include <numeric>
#include <thread>

#include "platform/scratch.hpp"
#include "storage/store/file_system.hpp"
#include "storage/store/host_budgets.hpp"
#include "store/fixture.hpp"

namespace halvard::store {
namespace {

using testing::Each;
using testing::ElementsAre;

constexpr size_t kStep = DiskBudget::kStepBytes;
constexpr size_t kLargeBytes = 3 * kStep + kBlockBytes;

/// No time runs out by itself, however busy the machine is.
constexpr DiskBudget::Times kTimeless{.live_for = 3600s, .patience = 3600s, .crowded_step = 3600s};

std::vector<size_t> steps_of(DiskBudget& budget, Standing standing, size_t bytes,
                             Duration each = {}) {
  std::vector<size_t> sizes;
  budget.transfer(standing, bytes, [&](size_t begin, size_t size) {
    EXPECT_EQ(begin, std::reduce(sizes.begin(), sizes.end()));
    sizes.push_back(size);
    std::this_thread::sleep_for(each);
    return true;
  });
  return sizes;
}

class DiskBudgetTest : public testing::Test {
 protected:
  DiskBudgetTest() { steps_of(budget, Standing::kLive, 1); }
  ~DiskBudgetTest() override { release(); }

  /// Every slot is taken by spare work that hangs in its step.
  void fill_the_slots() {
    for (size_t slot = 0; slot < DiskBudget::kSlots; ++slot) {
      holders_.emplace_back([this] {
        budget.transfer(Standing::kSpare, kStep, [this](size_t, size_t) {
          all_in_.count_down();
          released_.wait(false);
          return true;
        });
      });
    }
    all_in_.wait();
  }
  void release() {
    released_ = true;
    released_.notify_all();
    holders_.clear();
  }

  DiskBudget::Shared shared;
  DiskBudget budget{shared, kTimeless};

 private:
  std::latch all_in_{DiskBudget::kSlots};
  std::atomic<bool> released_ = false;
  std::vector<std::jthread> holders_;
};

TEST_F(DiskBudgetTest, OnlyLiveWritesGoWholeWhileThereAreAny) {
  EXPECT_THAT(steps_of(budget, Standing::kLive, kLargeBytes), ElementsAre(kLargeBytes));
  for (const Standing standing : {Standing::kNeeded, Standing::kSpare}) {
    EXPECT_THAT(steps_of(budget, standing, kLargeBytes),
                ElementsAre(kStep, kStep, kStep, kBlockBytes));
  }
}

TEST_F(DiskBudgetTest, ADiskWithoutLiveWritesHasNoBudget) {
  DiskBudget::Shared unused;
  DiskBudget other(unused, kTimeless);
  EXPECT_THAT(steps_of(other, Standing::kSpare, kLargeBytes), ElementsAre(kLargeBytes));
  DiskBudget later(shared, {.live_for = {}});
  EXPECT_THAT(steps_of(later, Standing::kSpare, kLargeBytes), ElementsAre(kLargeBytes));
}

TEST_F(DiskBudgetTest, SpareWorkWaitsForASlotAndNothingElseDoes) {
  fill_the_slots();
  auto spare = std::async(std::launch::async,
                          [this] { return steps_of(budget, Standing::kSpare, kLargeBytes); });
  EXPECT_EQ(spare.wait_for(100ms), std::future_status::timeout);
  EXPECT_EQ(steps_of(budget, Standing::kLive, kLargeBytes).size(), 1U);
  EXPECT_EQ(steps_of(budget, Standing::kSpare, kBlockBytes).size(), 1U);
  EXPECT_EQ(steps_of(budget, Standing::kNeeded, kLargeBytes).size(), 4U);
  release();
  EXPECT_EQ(spare.get().size(), 4U);
}

TEST_F(DiskBudgetTest, ManyThreadsHaveFewStepsUnderWay) {
  std::atomic<size_t> under_way = 0;
  std::atomic<size_t> too_many = 0;
  std::vector<std::jthread> threads;
  while (threads.size() < 12) {
    threads.emplace_back([&] {
      for (int call = 0; call < 10; ++call) {
        budget.transfer(Standing::kSpare, kLargeBytes, [&](size_t, size_t) {
          too_many += ++under_way > DiskBudget::kSlots ? 1 : 0;
          std::this_thread::sleep_for(100us);
          --under_way;
          return true;
        });
      }
    });
  }
  threads.clear();
  EXPECT_EQ(too_many, 0U);
}

TEST_F(DiskBudgetTest, SpareWorkGoesOnThoughTheArchiveNeverRests) {
  DiskBudget usual(shared, {.live_for = 3600s, .crowded_step = 3600s});
  std::vector<std::jthread> archive;
  while (archive.size() < 3 * DiskBudget::kSlots) {
    archive.emplace_back([&](const std::stop_token& stop) {
      while (!stop.stop_requested()) steps_of(usual, Standing::kNeeded, 64 * kStep, 200us);
    });
  }
  EXPECT_EQ(steps_of(usual, Standing::kSpare, kLargeBytes, 1ms).size(), 4U);
}

TEST_F(DiskBudgetTest, OnACrowdedDiskOnlySpareWorkKeepsToSteps) {
  DiskBudget usual(shared, {.live_for = 3600s});
  const Duration slow = 2 * DiskBudget::Times().crowded_step;
  EXPECT_THAT(steps_of(usual, Standing::kNeeded, kLargeBytes, slow),
              ElementsAre(kStep, kLargeBytes - kStep));
  EXPECT_THAT(steps_of(usual, Standing::kSpare, 3 * kStep, slow), Each(kStep));
}

TEST_F(DiskBudgetTest, AStepThatFailsGivesItsSlotBack) {
  for (size_t call = 0; call <= DiskBudget::kSlots; ++call) {
    EXPECT_THROW(budget.transfer(Standing::kSpare, kLargeBytes,
                                 [](size_t, size_t) -> bool { throw std::runtime_error("bad"); }),
                 std::runtime_error);
  }
}

TEST(DiskBudgets, PausedAndKilledProcessesHoldUpNobody) {
  void* const memory = ::mmap(nullptr, sizeof(DiskBudget::Shared), PROT_READ | PROT_WRITE,
                              MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  auto& shared = *static_cast<DiskBudget::Shared*>(memory);
  DiskBudget timeless(shared, kTimeless);
  steps_of(timeless, Standing::kLive, 1);
  std::vector<pid_t> children;
  while (children.size() < DiskBudget::kSlots) {
    if (children.emplace_back(::fork()) == 0) {
      timeless.transfer(Standing::kSpare, kStep,
                        [](size_t, size_t) { return ::raise(SIGSTOP) == 0; });
      ::_exit(0);
    }
    ::waitpid(children.back(), nullptr, WUNTRACED);
  }
  ::kill(children.front(), SIGKILL);
  EXPECT_TRUE(std::ranges::none_of(shared.slots, [](const auto& slot) { return slot == 0; }));

  // Each of these ends only once all have a slot.
  DiskBudget usual(shared, {.live_for = 3600s});
  std::latch all_in(DiskBudget::kSlots);
  std::vector<std::jthread> threads;
  while (threads.size() < DiskBudget::kSlots) {
    threads.emplace_back([&] {
      usual.transfer(Standing::kSpare, kStep, [&](size_t, size_t) {
        all_in.arrive_and_wait();
        return true;
      });
    });
  }
  threads.clear();
  for (const pid_t child : children) {
    ::kill(child, SIGKILL);
    ::waitpid(child, nullptr, 0);
  }
  ::munmap(memory, sizeof shared);
}

/// A host with one spare core, and a log node that writes in its directory.
class HostBudgetsTest : public testing::Test {
 protected:
  HostBudgetsTest() { join_host({.data = top.path(), .spare_cores = 1}); }
  ~HostBudgetsTest() override { join_host({}); }

  void write_live() {
    const StandingScope live(Standing::kLive);
    const std::shared_ptr<uint8_t> block = allocate_blocks(kBlockBytes);
    std::fill_n(block.get(), kBlockBytes, 0);
    files->open(top.path() / "log", FileSystem::Mode::kWrite)->write(0, {block.get(), kBlockBytes});
  }

  shell::Scratch top{std::filesystem::current_path() / "build"};
  std::shared_ptr<FileSystem> files = local_file_system();
};

TEST_F(HostBudgetsTest, AFileReadsTheSameInSteps) {
  const std::shared_ptr<uint8_t> memory = allocate_blocks(kLargeBytes);
  const std::span written(memory.get(), kLargeBytes);
  for (size_t at = 0; at < written.size(); ++at) written[at] = static_cast<uint8_t>(at % 251);
  const auto file = files->open(top.path() / "file", FileSystem::Mode::kWrite);
  const StandingScope spare(Standing::kSpare);
  write_live();
  file->write(0, written);
  for (const size_t end : {kLargeBytes, 2 * kStep + 5, 2 * kStep, kStep - 1}) {
    file->truncate(end);
    write_live();
    EXPECT_TRUE(
        std::ranges::equal(file->read(7, 2 * kLargeBytes).span(), written.first(end).subspan(7)))
        << end;
  }
}

TEST_F(HostBudgetsTest, SpareWorkTakesAllCoresOnlyWithoutLiveWrites) {
  const auto work = [] { const SpareWork spare; };
  std::optional<SpareWork> first(std::in_place);
  std::async(std::launch::async, work).get();
  std::jthread log([this](const std::stop_token& stop) {
    for (; !stop.stop_requested(); std::this_thread::sleep_for(10ms)) write_live();
  });
  write_live();
  const auto second = std::async(std::launch::async, work);
  EXPECT_EQ(second.wait_for(100ms), std::future_status::timeout);
  first.reset();
  second.wait();
}

TEST_F(HostBudgetsTest, SpareWorkGivesWayToTheLogsOwnWrites) {
  std::optional<SpareWork> first(std::in_place);
  std::promise<void> has_written;
  std::jthread log([&](const std::stop_token& stop) {
    Mailbox mailbox;
    const auto store = open_disk_store({.directory = top.path() / "journal"}, mailbox.post());
    for (uint64_t offset = 0; !stop.stop_requested(); ++offset) {
      bool synced = false;
      store->append(kBank, make_entry(offset), [&](WriteStatus) { synced = true; });
      EXPECT_TRUE(mailbox.run_until([&] { return synced; }));
      if (offset == 0) has_written.set_value();
    }
  });
  has_written.get_future().wait();
  const auto second = std::async(std::launch::async, [] { const SpareWork spare; });
  EXPECT_EQ(second.wait_for(100ms), std::future_status::timeout);
  first.reset();
  second.wait();
}

}  // namespace
}  // namespace halvard::store

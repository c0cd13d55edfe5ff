// How much each way of archiving delays three log nodes on the same disk. The ways take turns of
// one second, so that they all meet the same neighbours. See ../archive.md.
//   g++ -O2 -std=c++20 archive_disk_patterns.cpp && ./a.out DIRECTORY SECONDS M_EVENTS_PER_S
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <random>
#include <string>
#include <thread>
#include <utility>
#include <vector>

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr size_t kMiB = 1 << 20;
constexpr auto kPulse = 16667us;
constexpr int kStreams = 8;

struct Way {
  const char* name;
  bool writes;
  bool preallocates;
  size_t piece_bytes;
  /// Each stream is synced and read back once in this many windows.
  int sync_every;
  bool reads_back;
};

constexpr std::array kWays{Way{"no archiver", false, false, 0, 1, false},
                           Way{"sync and read each write", true, false, 2 * kMiB, 1, true},
                           Way{"  preallocated", true, true, 2 * kMiB, 1, true},
                           Way{"  in 512 KiB", true, true, kMiB / 2, 1, true},
                           Way{"sync and read each 0.5 s", true, false, 2 * kMiB, 5, true},
                           Way{"  preallocated", true, true, 2 * kMiB, 5, true},
                           Way{"  in 512 KiB", true, true, kMiB / 2, 5, true},
                           Way{"  no read-back", true, true, kMiB / 2, 5, false}};

char* buffer() {
  auto* memory = static_cast<uint64_t*>(std::aligned_alloc(2 * kMiB, 16 * kMiB));
  madvise(memory, 16 * kMiB, MADV_HUGEPAGE);
  std::generate_n(memory, 2 * kMiB, std::mt19937_64());
  return reinterpret_cast<char*>(memory);
}

int create(const std::string& path) {
  const int file = open(path.c_str(), O_RDWR | O_CREAT | O_DIRECT, 0644);
  if (file < 0) std::abort();
  return file;
}

void transfer(auto call, int file, char* memory, size_t from, size_t to, size_t piece) {
  for (; from < to; from += piece) {
    if (call(file, memory, std::min(piece, to - from), from) <= 0) std::abort();
  }
}

double milliseconds_since(Clock::time_point start) {
  return std::chrono::duration<double, std::milli>(Clock::now() - start).count();
}

int main(int, char** words) {
  const std::string directory = words[1];
  const int pulses = 60 * std::atoi(words[2]);
  const size_t pulse_bytes = size_t(std::atof(words[3]) * 3.4e6 / 60) / 32768 * 32768;
  const auto start = Clock::now() + 2s;

  std::array<std::vector<double>, 3> synced_ms;
  std::vector<std::jthread> logs;
  for (int node = 0; node < 3; ++node) {
    logs.emplace_back([&, node] {
      char* const memory = buffer();
      const int file = create(directory + "/log" + std::to_string(node));
      transfer(pwrite, file, memory, 0, 32 * pulse_bytes, pulse_bytes);
      for (int pulse = 0; pulse < pulses; ++pulse) {
        std::this_thread::sleep_until(start + pulse * kPulse);
        const auto began = Clock::now();
        const size_t at = pulse % 32 * pulse_bytes;
        transfer(pwrite, file, memory, at, at + pulse_bytes, pulse_bytes);
        fdatasync(file);
        synced_ms[node].push_back(milliseconds_since(began));
      }
    });
  }

  struct Chunk {
    int file = -1;
    size_t end = 0;
    size_t checked = 0;
  };
  std::array<std::array<Chunk, kStreams>, 2> chunks;
  std::array<double, kWays.size()> busy_ms{};
  char* const memory = buffer();
  for (int window = 0, files = 0; window < pulses / 6; ++window) {
    const size_t turn = window / 10 % kWays.size();
    const Way& way = kWays[turn];
    if (!way.writes || Clock::now() > start + (window + 2) * 6 * kPulse) continue;
    std::this_thread::sleep_until(start + window * 6 * kPulse + 25ms);
    const auto began = Clock::now();
    for (int stream = 0; stream < kStreams; ++stream) {
      Chunk& chunk = chunks[way.preallocates][stream];
      if (chunk.file < 0 || (chunk.end >= 64 * kMiB && chunk.checked == chunk.end)) {
        chunk = {create(directory + "/chunk" + std::to_string(files++))};
        if (way.preallocates) fallocate(chunk.file, 0, 0, 80 * kMiB);
      }
      const size_t from = std::exchange(chunk.end, chunk.end + pulse_bytes * 6 / kStreams);
      transfer(pwrite, chunk.file, memory, from, chunk.end, way.piece_bytes);
      if ((window + stream) % way.sync_every != 0) continue;
      fdatasync(chunk.file);
      if (way.reads_back) {
        transfer(pread, chunk.file, memory, chunk.checked, chunk.end, way.piece_bytes);
      }
      chunk.checked = chunk.end;
    }
    busy_ms[turn] += milliseconds_since(began);
  }
  logs.clear();

  std::printf("%-26s %23s %23s   busy\n", "second of three syncs, ms", "all pulses p50 p90 p99",
              "last of window p50 p90");
  for (size_t turn = 0; turn < kWays.size(); ++turn) {
    std::vector<double> all;
    std::vector<double> last;
    for (int pulse = 0; pulse < pulses; ++pulse) {
      if ((pulse + 59) / 60 % kWays.size() != (turn + 1) % kWays.size()) continue;
      std::array three{synced_ms[0][pulse], synced_ms[1][pulse], synced_ms[2][pulse]};
      std::ranges::sort(three);
      all.push_back(three[1]);
      if (pulse % 6 == 0) last.push_back(three[1]);
    }
    const auto at = [](std::vector<double>& values, double part) {
      std::ranges::sort(values);
      return values[size_t(part * double(values.size()))];
    };
    std::printf("%-26s %11.1f %5.1f %5.1f %17.1f %5.1f %5.0f%%\n", kWays[turn].name, at(all, .5),
                at(all, .9), at(all, .99), at(last, .5), at(last, .9),
                busy_ms[turn] * 6 / double(all.size()));
  }
}

#pragma once

// The limits that docs/reference/api.md states.

#include <algorithm>
#include <cstddef>

#include "base/time.hpp"

namespace halvard::gateway {

inline constexpr size_t kMaxConnections = 4096;
/// Connections whose callers have yet to prove who they are. Each thread may keep a few more.
inline constexpr size_t kMaxStrangers = kMaxConnections / 2;
inline constexpr size_t kStrangersOfAnyThread = 32;
inline constexpr size_t kMaxHeadBytes = 8 << 10;
inline constexpr size_t kMaxBodyBytes = 1 << 20;
/// For those who may steer. As JSON, these hold the most ranges of a mask, and numbers of a change.
inline constexpr size_t kMaxCommandBodyBytes = 4 << 20;
inline constexpr size_t kMaxTableBodyBytes = 256 << 20;
inline constexpr size_t kMaxResultBodyBytes = 32 << 20;
/// Parsing a request's body takes this many times its size.
inline constexpr size_t kParsingFactor = 4;
/// For all requests and answers of one gateway. One token's half holds two of the largest bodies.
inline constexpr size_t kMaxBodiesBytes = size_t{4} << 30;
/// The number of connections bounds what takes no more than this.
inline constexpr size_t kUncountedBytes = 64 << 10;
inline constexpr size_t kMaxAnonymousBodyBytes = 8 << 10;
inline constexpr size_t kMaxSocketMessageBytes = 64 << 10;
inline constexpr Duration kRequestTime = 10s;
/// Of a body beyond `kMaxBodyBytes`.
inline constexpr Duration kRequestTimePerByte = 1us;
/// A command without a ticket is not taken once it has lain unread for this long.
inline constexpr Duration kUnreadCommandTime = 1s;
inline constexpr Duration kSubscribeTime = 5s;
inline constexpr Duration kAnswerTime = 60s;
inline constexpr Duration kStuckTime = 60s;
/// How long what was set up for a request is kept for the next, and how long if that was costly.
inline constexpr Duration kLinger = 3s;
inline constexpr Duration kLongLinger = 30s;
inline constexpr double kRequestsPerSecond = 1000;
inline constexpr double kCommandsPerSecond = 20;
inline constexpr double kCommandBurst = 100;
inline constexpr size_t kMaxViewsPerViewer = 64;
inline constexpr size_t kMaxViews = 4096;
inline constexpr size_t kMaxCorners = 256;
inline constexpr size_t kMaxShapes = 256;
inline constexpr size_t kMaxCells = 1 << 22;
inline constexpr size_t kMaxSumBytes = size_t{2} << 30;
inline constexpr size_t kMaxPictureBytes = size_t{1} << 30;
inline constexpr size_t kMaxDownloads = 256;
inline constexpr size_t kMaxDownloadBytes = size_t{1} << 30;
/// Enough for a place and a calibration of every bank, and for every sensor, in one change.
inline constexpr int kMaxCommandKeys = 20'000;
inline constexpr size_t kMaxRunsAtOnce = 1000;
inline constexpr size_t kMaxReplays = 4;
inline constexpr size_t kMaxRunsOfAScan = 4096;
inline constexpr size_t kMaxScanSums = 256;
inline constexpr size_t kMaxScanBytes = size_t{1} << 30;
inline constexpr Duration kScanLinger = 600s;
/// After so long, a question gets those runs of its scan that have been added so far.
inline constexpr Duration kScanPatience = 20s;
inline constexpr Duration kLiveScanPatience = 2s;
inline constexpr uint32_t kMaxSlidingSeconds = 60;
inline constexpr double kPictureBytesPerSecond = 2e6;

/// Allows something at a steady rate, with bursts. It may be overdrawn once, so that an item larger
/// than the burst still passes.
class Allowance {
 public:
  Allowance(double per_second, double burst) : per_second_(per_second), burst_(burst) {}

  [[nodiscard]] bool take(Instant now, double amount = 1) {
    if (wait(now) > Duration{}) return false;
    charge(now, amount);
    return true;
  }

  /// How long it is until something may be taken, or an hour if that is less.
  Duration wait(Instant now) const {
    const double seconds = (used_ - burst_) / per_second_ - to_seconds(now - last_);
    if (seconds < 0) return {};
    return duration_cast<Duration>(std::chrono::duration<double>(std::min(seconds, 3600.0))) + 1us;
  }

  /// Takes it in any case.
  void charge(Instant now, double amount) {
    used_ = std::max(0.0, used_ - to_seconds(now - last_) * per_second_) + amount;
    last_ = now;
  }

 private:
  double per_second_;
  double burst_;
  double used_ = 0;
  Instant last_;
};

/// Keeps costly requests to a third of the serving thread's time, however many connections they
/// come on. Cheap ones never wait, so the others hardly notice.
class Pacer {
 public:
  /// How long a connection whose last request took from `began` to `now` must wait before its next.
  Duration charge(Instant began, Instant now) {
    if (now - began < kCheap) return {};
    // A request that seems dearer was interrupted.
    next_turn_ = std::max(next_turn_, now - kBurst) + 3 * std::min(now - began, kDearest);
    return std::max(Duration(), next_turn_ - now);
  }

 private:
  static constexpr Duration kCheap = 250us;
  static constexpr Duration kDearest = 10ms;
  static constexpr Duration kBurst = 30ms;

  Instant next_turn_;
};

}  // namespace halvard::gateway

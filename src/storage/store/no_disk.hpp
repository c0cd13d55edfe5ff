#pragma once

#include "runtime/env.hpp"
#include "storage/store/store.hpp"

namespace halvard::store {

/// The store of a log node that may not use its disk: it holds nothing, and every write fails.
class NoDisk final : public Store {
 public:
  explicit NoDisk(Env& env) : env_(env) {}

  void append(const SegmentId& /*segment*/, log::Entry /*entry*/,
              std::function<void(WriteStatus)> done) override {
    writes_.push_back(std::move(done));
    if (failing_.waiting()) return;
    failing_ = env_.after({}, [this] {
      for (const auto& write : std::exchange(writes_, {})) write(WriteStatus::kFailed);
    });
  }
  Pending read(const SegmentId& /*segment*/, Offset /*from*/, size_t /*max_bytes*/,
               std::function<void(std::vector<log::Entry>)> done) override {
    return env_.after({}, [done = std::move(done)] { done({}); });
  }
  std::vector<SegmentId> segments() const override { return {}; }
  std::vector<OffsetRange> held(const SegmentId& /*segment*/) const override { return {}; }
  std::optional<Offset> seek(const SegmentId& /*segment*/, Pulse /*pulse*/) const override {
    return std::nullopt;
  }
  void trim(const SegmentId& /*segment*/, Offset /*end*/) override {}
  void set_note(const std::string& /*key*/, Bytes /*value*/) override {}
  const std::map<std::string, Bytes>& notes() const override { return notes_; }
  size_t unsynced_bytes() const override { return 0; }
  Space space() const override { return Space::kFull; }
  uint64_t used_bytes() const override { return 0; }
  uint64_t free_bytes() const override { return 0; }

 private:
  Env& env_;
  std::map<std::string, Bytes> notes_;
  std::vector<std::function<void(WriteStatus)>> writes_;
  Pending failing_;
};

}  // namespace halvard::store

#pragma once

#include <map>
#include <string>

#include "base/error.hpp"
#include "sdk/source/spool_disk.hpp"

namespace halvard::sim {

/// What outlasts a life.
struct SpoolFiles {
  uint64_t bytes() const {
    uint64_t sum = 0;
    for (const auto& [number, text] : segments) sum += text.size();
    return sum;
  }

  source::SpoolIdentity identity{.id = 5};
  std::map<uint64_t, std::string> segments;
  /// A removal is not synced, so a power cut may undo it.
  std::map<uint64_t, std::string> removed;
  std::map<source::SpoolPlace, source::AsideRecord> aside;
  uint64_t writes = 0;
  uint64_t most_bytes = 0;
  bool failing = false;
  uint64_t failed_reads = 0;
  bool unreadable = false;
};

class MemorySpool final : public source::SpoolDisk {
 public:
  explicit MemorySpool(SpoolFiles& files) : files_(files) {
    ++files.identity.life;
    found_.identity = files.identity;
    for (const auto& [number, text] : files.segments) found_.segments[number] = text.size();
  }

  const Contents& at_opening() const override { return found_; }
  void save(const source::SpoolIdentity& identity) override { files_.identity = identity; }
  void write(uint64_t segment, uint64_t offset, const Rope& parts) override {
    if (files_.failing) throw Error("no space left");
    // Making a file syncs the directory.
    if (offset == 0) files_.removed.clear();
    files_.segments[segment].resize(offset);
    files_.segments[segment] += Bytes::join(parts).text();
    ++files_.writes;
    files_.most_bytes = std::max(files_.most_bytes, files_.bytes());
  }
  Bytes read(uint64_t segment, uint64_t offset, uint64_t size) override {
    if (files_.unreadable) {
      ++files_.failed_reads;
      throw Error("input/output error");
    }
    return Bytes::copy_of(files_.segments.at(segment).substr(offset, size));
  }
  void remove(uint64_t segment) override {
    files_.removed.insert(files_.segments.extract(segment));
  }
  void set_aside(const std::vector<source::AsideRecord>& records, uint64_t /*limit*/) override {
    if (files_.failing) throw Error("no space left");
    for (const source::AsideRecord& record : records) files_.aside[record.spooled.place] = record;
  }

 private:
  SpoolFiles& files_;
  Contents found_;
};

}  // namespace halvard::sim

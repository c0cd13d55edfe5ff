#pragma once

#include "formats/source_record.hpp"
#include "storage/log/client.hpp"

namespace halvard {

/// Reads a source's stream as records. At a record that this program cannot decode, it logs an
/// error and delivers nothing more: going on would miscount.
std::unique_ptr<log::Reader> read_records(
    log::Client& log, log::ReadOptions options,
    std::function<void(Offset, Record, std::vector<Bytes> parts)> on_record);

}  // namespace halvard

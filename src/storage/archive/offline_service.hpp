#pragma once

#include "runtime/role.hpp"
#include "storage/archive/directory.hpp"

namespace halvard::archive {

/// What an archiver does for commands that work on finished runs. It changes no file.
class OfflineService {
 public:
  virtual ~OfflineService() = default;

  /// Whether a link that begins with such a message is its own.
  virtual bool serves(MessageType first) const = 0;
  virtual void adopt(std::unique_ptr<Link> link, const Message& first) = 0;
  virtual void add_to(Report& report) const = 0;
};

/// By its name, or null. What it finds outlives the service.
using FindInstrument = std::function<const Instrument*(std::string_view)>;

using MakeOfflineService = std::function<std::unique_ptr<OfflineService>(
    Env&, std::shared_ptr<Directory>, FindInstrument)>;

}  // namespace halvard::archive

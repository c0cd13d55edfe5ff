#pragma once

#include <filesystem>
#include <functional>
#include <list>
#include <map>
#include <mutex>
#include <optional>
#include <span>
#include <string>

struct dbCommon;

namespace halvard::epics {

/// EPICS's own record database and server, inside this process. There can be only one, and it lasts
/// as long as the process. Names are without the prefix. Once it has started, any thread may use
/// it.
class Ioc {
 public:
  /// Ends the write that gave a command, for a client that waits for that.
  using Done = std::function<void(bool succeeded)>;
  /// Is called at each write of 1, even while earlier ones are not done. It may read the settings.
  /// It must not block, or call `done` before it has returned.
  using Handler = std::function<void(Done done)>;

  explicit Ioc(std::string prefix);

  void add_number(const std::string& name, const std::string& unit);
  void add_choice(const std::string& name, std::span<const char* const> labels);
  void add_text(const std::string& name);
  // These three are in the access group COMMAND.
  void add_number_setting(const std::string& name, const std::string& unit);
  void add_text_setting(const std::string& name);
  void add_command(const std::string& name, Handler handler);
  /// `access_rules` is the text of an access security file.
  void start(const std::string& access_rules);

  /// Without a value, the PV has an invalid alarm, and with a partial one a minor alarm. A number
  /// that was not added gets a PV now.
  void set_number(const std::string& name, std::optional<double> value, bool is_partial);
  void set_text(const std::string& name, const std::optional<std::string>& text);
  double number(const std::string& name);
  std::string text(const std::string& name);

 private:
  using Fields = std::map<std::string, std::string>;

  /// The state of one command's PV, which its record's lock guards.
  struct Command {
    Handler handler;
    /// Writes are counted from 1.
    uint64_t writes = 0;
    size_t unfinished = 0;
    /// The write that a client waits for.
    uint64_t awaited = 0;
    /// The last write that had been given when one failed. Only a later one ends the alarm.
    uint64_t failed_by = 0;
    bool has_failed = false;
  };

  static long process_command(dbCommon* record);
  static void show_command(dbCommon* record, bool completes);
  dbCommon* add_writable(const char* type, const std::string& name, Fields fields);
  dbCommon* add(const char* type, const std::string& name, const Fields& fields);
  /// Null if there is no room for another.
  dbCommon* record(const std::string& name);

  std::string prefix_;
  std::list<Command> commands_;
  std::mutex mutex_;
  std::map<std::string, dbCommon*> records_;
  /// Records cannot be made after the start, so later names become aliases of these.
  std::list<dbCommon*> spares_;
};

}  // namespace halvard::epics

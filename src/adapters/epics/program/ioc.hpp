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

  /// Without a value, the PV has an invalid alarm. A number that was not added gets a PV now.
  void set_number(const std::string& name, std::optional<double> value);
  void set_text(const std::string& name, const std::optional<std::string>& text);
  double number(const std::string& name);
  std::string text(const std::string& name);

 private:
  using Fields = std::map<std::string, std::string>;

  dbCommon* add(const char* type, const std::string& name, const Fields& fields);
  /// Null if there is no room for another.
  dbCommon* record(const std::string& name);

  std::string prefix_;
  std::list<Handler> handlers_;
  std::mutex mutex_;
  std::map<std::string, dbCommon*> records_;
  /// Records cannot be made after the start, so later names become aliases of these.
  std::list<dbCommon*> spares_;
};

}  // namespace halvard::epics

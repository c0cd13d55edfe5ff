#include "adapters/epics/program/ioc.hpp"

#include <spdlog/spdlog.h>
#include <sys/mman.h>

#include <algorithm>
#include <cmath>
#include <fstream>
#include <utility>

#include "base/error.hpp"
#include "epics/definitions.hpp"

// These come last, since they define macros with common names.
#include <alarm.h>
#include <aoRecord.h>
#include <asDbLib.h>
#include <asLib.h>
#include <boRecord.h>
#include <dbAccess.h>
#include <dbEvent.h>
#include <dbNotify.h>
#include <dbStaticLib.h>
#include <iocInit.h>
#include <lsiRecord.h>
#include <lsoRecord.h>
#include <recGbl.h>
#include <recSup.h>
#include <registryRecordType.h>

extern "C" int halvard_registerRecordDeviceDriver(dbBase* base);  // NOLINT(*-identifier-naming)

namespace halvard::epics {
namespace {

constexpr int kSpareRecords = 1024;
constexpr const char* kTextBytes = "4096";
constexpr size_t kMaxPrefixBytes = 40;

class Locked {
 public:
  explicit Locked(dbCommon* record) : record_(record) { dbScanLock(record_); }
  ~Locked() { dbScanUnlock(record_); }
  Locked(const Locked&) = delete;
  Locked& operator=(const Locked&) = delete;

 private:
  dbCommon* record_;
};

std::unique_ptr<DBENTRY, void (*)(DBENTRY*)> make_entry() {
  return {dbAllocEntry(pdbbase), dbFreeEntry};
}

/// EPICS reads its definitions and rules only from files.
std::string file_of(std::string_view text) {
  const std::string path = fmt::format("/proc/self/fd/{}", memfd_create("epics", MFD_CLOEXEC));
  std::ofstream(path) << text;
  return path;
}

void post(dbCommon* record, bool known, bool is_partial = false) {
  record->udf = 0;
  if (!known) recGblSetSevr(record, COMM_ALARM, INVALID_ALARM);
  if (is_partial) recGblSetSevr(record, STATE_ALARM, MINOR_ALARM);
  dbProcess(record);
}

}  // namespace

/// It takes the place of the record type's own processing. That keeps a record active until it is
/// done, and EPICS then merges the writes that come meanwhile, and loses their order. Here the
/// record is never active, and only its forward link, which ends a client's wait, is put off.
long Ioc::process_command(dbCommon* record) {
  Command& command = *static_cast<Command*>(record->dpvt);
  // EPICS lets in one awaited write at a time, and sets this flag just before it comes here.
  const bool is_awaited =
      record->ppn != nullptr && std::exchange(record->ppn->wasProcessed, 0) != 0;
  if (reinterpret_cast<boRecord*>(record)->val == 0) {
    show_command(record, is_awaited);
    return 0;
  }
  const uint64_t write = ++command.writes;
  if (is_awaited) command.awaited = write;
  ++command.unfinished;
  command.handler([record, &command, write](bool succeeded) {
    const Locked locked(record);
    --command.unfinished;
    if (!succeeded) command.failed_by = command.writes;
    command.has_failed = write <= command.failed_by;
    show_command(record, write == command.awaited);
  });
  show_command(record, false);
  return 0;
}

void Ioc::show_command(dbCommon* record, bool completes) {
  const Command& command = *static_cast<Command*>(record->dpvt);
  auto& busy = reinterpret_cast<boRecord*>(record)->val;
  busy = command.unfinished > 0 ? 1 : 0;
  if (command.has_failed) recGblSetSevr(record, WRITE_ALARM, INVALID_ALARM);
  recGblGetTimeStamp(record);
  db_post_events(record, &busy, recGblResetAlarms(record) | DBE_VALUE | DBE_LOG);
  if (completes) recGblFwdLink(record);
}

Ioc::Ioc(std::string prefix) : prefix_(std::move(prefix)) {
  const auto is_plain = [](unsigned char letter) {
    return std::isalnum(letter) != 0 || letter == '_' || letter == ':' || letter == '-';
  };
  if (prefix_.size() > kMaxPrefixBytes || !std::ranges::all_of(prefix_, is_plain)) {
    throw Error("the prefix {:?} must be at most {} letters, digits, '_', '-' and ':'", prefix_,
                kMaxPrefixBytes);
  }
  if (dbLoadDatabase(file_of(kDefinitions).c_str(), nullptr, nullptr) != 0 ||
      halvard_registerRecordDeviceDriver(pdbbase) != 0) {
    throw Error("EPICS could not load its record types");
  }
  registryRecordTypeFind("bo")->prset->process = process_command;
  for (int spare = 0; spare < kSpareRecords; ++spare)
    spares_.push_back(add("ai", fmt::format("SPARE:{}", spare), {}));
}

dbCommon* Ioc::add(const char* type, const std::string& name, const Fields& fields) {
  const auto entry = make_entry();
  bool made = dbFindRecordType(entry.get(), type) == 0 &&
              dbCreateRecord(entry.get(), (prefix_ + name).c_str()) == 0;
  for (const auto& [field, value] : fields) {
    made = made && dbFindField(entry.get(), field.c_str()) == 0 &&
           dbPutString(entry.get(), value.c_str()) == 0;
  }
  if (!made) throw Error("EPICS could not make the PV {}{}", prefix_, name);
  return records_[name] = static_cast<dbCommon*>(entry->precnode->precord);
}

void Ioc::add_number(const std::string& name, const std::string& unit) {
  add("ai", name, {{"EGU", unit}, {"PREC", unit.empty() ? "0" : "6"}});
}

void Ioc::add_choice(const std::string& name, std::span<const char* const> labels) {
  constexpr std::array kStates{"ZRST", "ONST", "TWST", "THST", "FRST", "FVST", "SXST", "SVST"};
  Fields fields;
  for (size_t state = 0; state < labels.size(); ++state) fields[kStates.at(state)] = labels[state];
  add("mbbi", name, fields);
}

void Ioc::add_text(const std::string& name) {
  add("lsi", name, {{"SIZV", kTextBytes}});
}

/// A link that disables nothing gives them all one lock, so a command can read the settings.
dbCommon* Ioc::add_writable(const char* type, const std::string& name, Fields fields) {
  fields.insert({{"PINI", "YES"}, {"ASG", "COMMAND"}, {"SDIS", prefix_ + "SPARE:0.DISA NPP"}});
  return add(type, name, fields);
}

void Ioc::add_number_setting(const std::string& name, const std::string& unit) {
  add_writable("ao", name, {{"EGU", unit}, {"PREC", "3"}});
}

void Ioc::add_text_setting(const std::string& name) {
  add_writable("lso", name, {{"SIZV", kTextBytes}, {"UDF", "0"}});
}

void Ioc::add_command(const std::string& name, Handler handler) {
  add_writable("bo", name, {{"ZNAM", "Done"}, {"ONAM", "Busy"}, {"UDF", "0"}})->dpvt =
      &commands_.emplace_back(Command{std::move(handler)});
}

void Ioc::start(const std::string& access_rules) {
  // Otherwise a host is whatever name its client claims.
  asCheckClientIP = 1;
  asSetFilename(file_of(access_rules).c_str());
  if (iocInit() != 0) throw Error("EPICS could not serve {}*; its reason is above", prefix_);
}

dbCommon* Ioc::record(const std::string& name) {
  const std::scoped_lock lock(mutex_);
  const auto [found, is_new] = records_.try_emplace(name, nullptr);
  if (!is_new) return found->second;
  const auto entry = make_entry();
  if (spares_.empty() || dbFindRecord(entry.get(), spares_.front()->name) != 0 ||
      dbCreateAlias(entry.get(), (prefix_ + name).c_str()) != 0) {
    spdlog::error(
        "There is no PV {}{}: only {} regions, monitors and results get one until a restart",
        prefix_, name, kSpareRecords);
    return nullptr;
  }
  found->second = spares_.front();
  spares_.pop_front();
  return found->second;
}

void Ioc::set_number(const std::string& name, std::optional<double> value, bool is_partial) {
  dbCommon* const found = record(name);
  DBADDR address;
  if (found == nullptr || dbNameToAddr(found->name, &address) != 0) return;
  const double number = value.value_or(address.field_type == DBF_DOUBLE ? NAN : 0);
  const Locked locked(found);
  dbPut(&address, DBR_DOUBLE, &number, 1);
  post(found, value.has_value(), is_partial);
}

void Ioc::set_text(const std::string& name, const std::optional<std::string>& text) {
  dbCommon* const found = record(name);
  const Locked locked(found);
  auto& input = *reinterpret_cast<lsiRecord*>(found);
  const size_t size = text.value_or("").copy(input.val, input.sizv - 1);
  input.val[size] = 0;
  input.len = size + 1;
  post(found, text.has_value());
}

double Ioc::number(const std::string& name) {
  dbCommon* const found = record(name);
  const Locked locked(found);
  return reinterpret_cast<aoRecord*>(found)->val;
}

std::string Ioc::text(const std::string& name) {
  dbCommon* const found = record(name);
  const Locked locked(found);
  return reinterpret_cast<lsoRecord*>(found)->val;
}

}  // namespace halvard::epics

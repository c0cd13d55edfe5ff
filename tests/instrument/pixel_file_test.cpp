#include <gmock/gmock.h>
#include <unistd.h>

#include <fstream>

#include "base/error.hpp"
#include "model/instrument/geometry.hpp"
#include "model/instrument/kept_tables.hpp"
#include "model/instrument/load.hpp"
#include "model/instrument/strict_table.hpp"

namespace halvard {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

class PixelFile : public ::testing::Test {
 protected:
  void SetUp() override { std::filesystem::create_directories(folder_); }
  void TearDown() override { std::filesystem::remove_all(folder_); }

  std::filesystem::path write(std::string_view key, std::string_view table) {
    std::ofstream(folder_ / "pixels.csv") << table;
    std::ofstream(folder_ / "a.toml")
        << "[[instrument]]\nname = 'a'\npulse_hz = 10\nmoderator_distance = 16\n"
        << "[[instrument.bank]]\nname = 'b'\nwidth = 2\nheight = 1\nfirst_id = 7\n"
        << key << " = 'pixels.csv'\n";
    return folder_ / "a.toml";
  }

  static std::vector<double> difc_of(const Instrument& instrument) {
    const BankGeometry geometry(instrument, 0);
    return {geometry.at(0).difc, geometry.at(1).difc};
  }

  std::vector<double> difc_from(std::string_view key, std::string_view table) {
    return difc_of(load_instruments(write(key, table)).front());
  }

  /// Returns the instrument with its kept table, and sets `problems_`.
  Instrument keep(std::string_view key, std::string_view table, bool has_data,
                  bool has_copies = false) {
    if (!has_copies) std::filesystem::remove_all(folder_ / "kept");
    toml::table facility = parse_toml_file(write(key, table));
    toml::table& description = *facility["instrument"][0].as_table();
    problems_ = keep_pixel_tables(description, folder_ / "kept",
                                  [&](const toml::table& /*kept*/) { return has_data; });
    return load_instrument(description);
  }

  std::vector<std::string> problems_;
  std::filesystem::path folder_ =
      std::filesystem::temp_directory_path() / fmt::format("halvard-pixels-{}", getpid());
};

TEST_F(PixelFile, ReadsAlikeHoweverItWasSaved) {
  for (const char* table : {
           "id,difc\n7,1500.5\n8,2000\n",
           "id,difc\r\u22121,0\r7,1500.5\r8,2000\r",
           "\xEF\xBB\xBF\"ID\",\"DIFC\"\r\n\"8\",\"2000\"\r\n\r\n,\r\n\"7\",\"1500.5\"",
           "Calibration of May\n\nDetector ID;DIFC (µs/Å);note\n7;1500,5;\"a;b\"\n8;2000;\n",
           "# detid difc difa tzero\n-1 0 0 0\n7.0e+00   1.5005e+03 0 0\n8 2000 0 0\n9 1 0 0\n",
           "difc\tpixel\t\n 1500.5 \t7\t\n# checked\n+2000\t8\t\n",
           "id  L2 (m)  DIFC [us / A]  group\n7 1.5 1500.5 1000\n8 1.5 2000 1000\n",
           ",id,difc,zero,use,offset,by,note_run\n1,7,1500.5,0,1,0.0,Ada,4\n2,8,2000,0,yes,0,,4\n",
       }) {
    EXPECT_THAT(difc_from("difc_file", table), ElementsAre(1500.5, 2000)) << table;
  }
}

std::string in_utf16(std::string_view ascii) {
  std::string text = "\xFF\xFE";
  for (const char letter : ascii) text.append({letter, '\0'});
  return text;
}

TEST_F(PixelFile, ReadsTheEncodingsOfWindows) {
  for (const std::string& table : {
           in_utf16("id\tdifc\r\n7\t1500.5\r\n8\t2000\r\n"),
           std::string("\uFEFF# id difc\r\n7 1500.5\r\n8 2000\r\n"),
           std::string("\uFEFF,id,difc\r\n1,7,1500.5\r\n2,8,2000\r\n"),
           std::string("id;DIFC (\xB5s/\xC5)\r\n7;1500,5\r\n8;2000\r\n"),
       }) {
    EXPECT_THAT(difc_of(keep("difc_file", table, false)), ElementsAre(1500.5, 2000)) << table;
  }
  EXPECT_THAT([&] { difc_from("difc_file", in_utf16("id,difc\n7,1\n8,2\n").substr(2)); },
              ThrowsMessage<Error>(HasSubstr("not UTF-8")));
}

TEST_F(PixelFile, ATitleIsNotTakenForTheHeadings) {
  for (const char* table : {
           "DIFC for each pixel\nid,difc\n7,1500.5\n8,2000\n",
           "DIFC for each pixel\n# id difc\n7 1500.5\n8 2000\n",
           "# Pixel constants\n# id difc\n7 1500.5\n8 2000\n",
           "# id difc\n# DIFC of each pixel, 5 ms frames\n7 1500.5\n8 2000\n",
           "# pixel by pixel, id after id\nid,difc\n7,1500.5,\n8,2000,\n",
       }) {
    EXPECT_THAT(difc_of(keep("difc_file", table, false)), ElementsAre(1500.5, 2000)) << table;
  }
}

TEST_F(PixelFile, NoOtherUnitPassesForMetres) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"id,x (µm),y,z\n7,4,0,0\n", "'x (µm)' must be in m"},
      {"id,x (мм),y,z\n7,4,0,0\n", "must be in m"},
      {"id,x (毫米),y,z\n7,4,0,0\n", "must be in m"},
      {"id,x,y,z,unit\n7,4,0,0,mm\n", ":2: the column 'unit' is not one that is applied"},
      {"# id x y z\n#  - mm mm mm\n7 4 0 0\n", ":2: this line says 'mm', but 'x' must be in m"},
      {"Places in millimetres\nid,x,y,z\n7,4,0,0\n", ":1: this line says 'millimetres'"},
      {"# angles [rad]\nid,l2,two_theta\n7,4,1\n", ":1: this line says 'rad'"},
      {"Positions of bank 1 (cm)\nid,x,y,z\n7,4,0,0\n", ":1: this line says 'cm'"},
      {"Bank 1. Centimetres\nid,x,y,z\n7,4,0,0\n", ":1: this line says 'Centimetres'"},
      {"# 2024-03-01 cm\nid,x,y,z\n7,4,0,0\n", ":1: this line says 'cm'"},
      {"# bank 1\tcm\nid,x,y,z\n7,4,0,0\n", ":1: this line says 'cm'"},
      {"# survey 2024, cm\nid,x,y,z\n7,4,0,0\n", ":1: this line says 'cm'"},
      {"id,x,y,z\n7,4,0,0\n# from here in cm\n8,4,0,0\n", ":3: this line says 'cm'"},
      {"id,x,y,z\n7,4,0,0\n8,4,0,0\n# all in cm\n", ":4: this line says 'cm'"},
      {"id,x,y,z\n7,40000,0,0\n", ":2: 40000 is over 10000 m"},
  };
  for (const auto& item : cases) {
    EXPECT_THAT([&] { difc_from("position_file", item.first); },
                ThrowsMessage<Error>(HasSubstr(item.second)));
  }
  for (const char* table : {"# 8 mm tubes\nid,x,y,z,unit\n7,4,0,0,m\n8,4,0,0,m\n",
                            "# from mm\nid,x (m),y (m),z (m)\n7,4,0,0\n8,4,0,0\n"}) {
    EXPECT_NEAR(difc_from("position_file", table)[1], 7149.653214, 1e-5) << table;
  }
}

TEST_F(PixelFile, NoPlaceOrLanguageHidesAUnit) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"id,x,y,z,,all lengths in cm\n7,4,0,0,,\n8,4,0,0,,\n", ":1: this line says 'cm'"},
      {"id,x,y,z,notes (in cm)\n7,4,0,0,a\n8,4,0,0,b\n", ":1: this line says 'cm'"},
      {"id,l2,two_theta,(rad)\n7,4,1,\n8,4,1,\n", ":1: this line says 'rad'"},
      {"id,x,y,z,comment\n7,4,0,0,\n8,4,0,0,all in cm\n", ":3: this line says 'cm'"},
      {"# in Zentimetern\nid,x,y,z\n7,4,0,0\n8,4,0,0\n", ":1: this line says 'Zentimetern'"},
      {"# 单位cm\nid,x,y,z\n7,4,0,0\n8,4,0,0\n", ":1: this line says 'cm'"},
      {"# Units: in\nid,x,y,z\n7,4,0,0\n8,4,0,79\n", ":4: 79 is over 50 m"},
  };
  for (const auto& item : cases) {
    EXPECT_THAT([&] { difc_from("position_file", item.first); },
                ThrowsMessage<Error>(HasSubstr(item.second)));
  }
  for (const char* table : {"id,x,y,z,by,note\n7,4,0,0,CM,8 mm tube\n8,4,0,0,CM,\n",
                            "id,x (m),y (m),z (m),note (mm)\n7,79,0,0,in mm\n8,4,0,0,\n"}) {
    EXPECT_NEAR(difc_from("position_file", table)[1], 7149.653214, 1e-5) << table;
  }
}

TEST_F(PixelFile, ANumberThatWasCutShortIsNotTaken) {
  const std::string whole = "id,x,y,z\n7,4,0,1.75\n8,4,0,1.525\n";
  for (size_t size = 0; size < whole.size(); ++size)
    EXPECT_THROW(difc_from("position_file", whole.substr(0, size)), Error) << size;
  EXPECT_THAT([&] { keep("difc_file", "id,difc\n7,1.5\n8,2", false); },
              ThrowsMessage<Error>(HasSubstr(":3: the file ends in \"2\" with no line end")));
}

TEST_F(PixelFile, NoLineEndIsNeededWhereNoNumberCanBeCut) {
  for (const char* table :
       {"id,difc\n7,1.5\n8,\"2\"", "id,difc\n7,1.5\n8,2,", "id difc\n7 1.5\n8 2 ",
        "difc,id\n1.5,7\n2,8", "id,difc,tube\n7,1.5,1\n8,2,1", "id,difc\n7,1.5\n8,2\n9,3",
        "id,difc\n7,1.5\n8,2\n# end"}) {
    EXPECT_THAT(difc_of(keep("difc_file", table, false)), ElementsAre(1.5, 2)) << table;
  }
}

TEST_F(PixelFile, AQuotedCellMayHaveLineBreaks) {
  for (const char* table : {
           "id,difc,comment\r\n7,1.5,\"noisy,\n\nsee \"\"log\"\"\n8,9,\"\r\n8,2,\r\n",
           "id;comment;difc\n7;\"two\nlines\";1,5\n8;;2\n",
           "id,difc,comment\n7,1.5,1\" tube\n\"# two\nlines\",,\n# \"odd\n8,2,1\" tube\n",
       }) {
    EXPECT_THAT(difc_of(keep("difc_file", table, false)), ElementsAre(1.5, 2)) << table;
  }
  for (const char* table :
       {"id,difc,note\n7,1.5,\"a\n8,2,b\n", "id,difc,note\n7,1.5,\"a\n8,2,\"b\n"}) {
    EXPECT_THAT([&] { difc_from("difc_file", table); },
                ThrowsMessage<Error>(HasSubstr(":2: a quote opens a cell here")));
  }
}

TEST_F(PixelFile, NoPunctuationHidesAUnit) {
  const auto read_under = [&](const std::string& comment) {
    return difc_from("position_file", "# " + comment + "\nid,l2,two_theta\n7,4,90\n8,4,90\n");
  };
  for (const char* comment : {"l2-cm", "l2cm", "l2.cm", "l2{cm}", "l2\u2013cm", "l2 in\u00A0cm",
                              "l2 in cm.Angles as usual", "cm-based", "l2 in 0.1 mm",
                              "units of 10 mm", "bank 1 cm", "01.03.2024 cm", "at 12:30 cm"}) {
    EXPECT_THAT([&] { read_under(comment); }, ThrowsMessage<Error>(HasSubstr("this line says")))
        << comment;
  }
  for (const char* comment : {"8-mm tubes", "tubes of 8mm, 1/2 inch", "bank 2, 12.5 mm tubes",
                              "pitch,8 mm", "pixels (8x8 mm)", "8\u00A0mm tubes, command 3"}) {
    EXPECT_NEAR(read_under(comment)[1], 7149.653214, 1e-5) << comment;
  }
}

TEST_F(PixelFile, AnglesAndPlacesGiveTheSameDifc) {
  const auto near = ::testing::DoubleNear(7149.653214, 1e-5);
  EXPECT_THAT(difc_from("position_file", "id,l2,two_theta\n7,4,90\n8,4,-90\n"),
              ElementsAre(near, near));
  EXPECT_THAT(difc_from("position_file", "id,x [m],y,z\n7,4,0,0\n8,0,4,0\n"),
              ElementsAre(near, near));
}

TEST_F(PixelFile, AnAzimuthTurnsAPixelAboutTheBeam) {
  const Instrument instrument =
      load_instruments(write("position_file", "id,l2,two_theta,phi\n7,4,90,90\n8,4,90,0\n"))
          .front();
  const auto near = [](double value) { return ::testing::DoubleNear(value, 1e-9); };
  EXPECT_THAT(BankGeometry(instrument, 0).at(0).position, ElementsAre(near(0), near(4), near(0)));
}

TEST_F(PixelFile, ACalibrationAmongPlacesIsNotPassedOver) {
  EXPECT_THAT([&] { difc_from("position_file", "id,x,y,z,difc\n7,4,0,0,5000\n"); },
              ThrowsMessage<Error>(HasSubstr("the column 'difc' is not one that is applied")));
}

TEST_F(PixelFile, WhatIsWrongOrAmbiguousIsNamed) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"7,1\n8,2\n", "found no row of headings with 'id'"},
      {"id,difc\n7,1\n", "no row for pixel 8 of bank 'b'"},
      {"id,difc\n7,1\n7,2\n", ":3: pixel 7 has a second row"},
      {"id,difc\n7,1\n8,\n", ":3: 'difc' has no value"},
      {"id,difc\n7,n/a\n", ":2: 'difc' must be a plain number"},
      {"id,difc\n7,1500,5\n", ":2: this row has 3 values for 2 headings"},
      {"id;difc\n7;1,500\n8;2,000\n", ":2: the comma in '1,500' may mark decimals or thousands"},
      {"id;difc\n7;1.500\n8;999\n", ":2: the point in '1.500' may mark decimals or thousands"},
      {"id\tdifc\n7\t999\n8\t12.345\n", ":3: the point in '12.345' may mark"},
      {"id;difc\n7;999.5\n8;2,000\n", ":3: '2,000' has ','"},
      {"id,difc,tzero,zero\n7,1,0.4,2\n", ":2: two columns give TZERO"},
      {"id,difc,tzero (ms)\n7,1,0.4\n", "ms"},
      {"id,difc,tzero (s)\n7,1,0.4\n", "microseconds"},
      {"detector id difc group\n7 1500 1\n", ":2: this row has 3 values for 4 headings"},
      {"id,l2,difc,group\n7,1500,1\n", ":2: this row has 3 values for 4 headings"},
      {"id,difc,offset\n7,1,0.01\n", ":2: the column 'offset' is not one that is applied"},
      {"id,difc,masked\n7,1,no\n8,1,TRUE\n", ":3: the column 'masked' is not one"},
      {"id;difc;masked\n7;1;WAHR\n", ":2: the column 'masked' is not one"},
      {"id;difc;offset\n7;1;1,5%\n", ":2: the column 'offset' is not one"},
      {"id,difc,comment\n7,5,000.75,\n", ":2: this row has 4 values for 3 headings"},
      {"id,ΔDIFC\n7,1\n", ":1: these headings lack 'difc'"},
      {"id,difc,use\n7,1,1\n8,1,0\n", ":3: pixel 8 is not marked as in use"},
      {"id,difc (ns/A)\n7,1\n", ":1: 'difc (ns/A)' must be in us/angstrom"},
  };
  for (const auto& item : cases) {
    EXPECT_THAT([&] { difc_from("difc_file", item.first); },
                ThrowsMessage<Error>(HasSubstr(item.second)));
  }
}

TEST_F(PixelFile, AKeptCopyIgnoresLaterEdits) {
  const Instrument kept = keep("difc_file", "id,difc\n7,1\n8,2\n", false);
  write("difc_file", "id,difc\n7,3\n8,4\n");
  EXPECT_THAT(difc_of(kept), ElementsAre(1, 2));
}

TEST_F(PixelFile, TzeroIsAppliedUnlessDataWasRecordedWithoutIt) {
  const char* table = "id,difc,zero\n7,1.5,0\n8,2,-9\n";
  EXPECT_EQ(BankGeometry(keep("difc_file", table, false), 0).at(1).tzero, -9);
  EXPECT_EQ(BankGeometry(keep("difc_file", table, true), 0).at(1).tzero, 0);
  EXPECT_THAT(problems_, ElementsAre(HasSubstr("TZERO is not applied")));
}

TEST_F(PixelFile, OnlyRecordedDataKeepsTheReadingsOfVersion1) {
  for (const char* table : {
           "id,difc,offset\n7,1.5,3\n8,2,3\n",
           "id,difc,group\n7,1.5\n8,2\n",
           "id,difc,use\n7,1.5,0\n8,2,1\n",
           "id;difc\n7;1.500\n8;2\n",
           "id l2 (m) difc\n7 1 9 1.5\n8 1 9 2\n",
       }) {
    EXPECT_THAT(difc_of(keep("difc_file", table, true)), ElementsAre(1.5, 2)) << table;
    EXPECT_THAT(problems_, ElementsAre(HasSubstr("pixels.csv:2: "))) << table;
    EXPECT_THROW(keep("difc_file", table, false), Error) << table;
  }
}

TEST_F(PixelFile, RecordedDataKeepsTheReadingsOfVersion2) {
  // Version 1 refuses this table for its unit between spaces, and the current rules the text.
  const char* table = "id l2 (m) masked difc\n7 1 FALSCH 1.5\n8 1 WAHR 2\n";
  const Instrument kept = keep("difc_file", table, true);
  EXPECT_THAT(kept.banks[0].calibration.table.path, HasSubstr("/pixels2-"));
  EXPECT_THAT(difc_of(kept), ElementsAre(1.5, 2));
  EXPECT_THAT(problems_, ElementsAre(HasSubstr("pixels.csv:2: the column 'masked'")));
  EXPECT_THAT(difc_of(keep("difc_file", table, false, true)), ElementsAre(1.5, 2));
  EXPECT_THROW(keep("difc_file", table, false), Error);
}

TEST_F(PixelFile, RecordedDataKeepsTheReadingsOfVersion3) {
  // Earlier versions cannot read this encoding, and the current rules refuse the last line.
  const std::string table = in_utf16("id,difc\n7,1.5\n8,2");
  const Instrument kept = keep("difc_file", table, true);
  EXPECT_THAT(kept.banks[0].calibration.table.path, HasSubstr("/pixels3-"));
  EXPECT_THAT(difc_of(kept), ElementsAre(1.5, 2));
  EXPECT_THAT(problems_, ElementsAre(HasSubstr("pixels.csv:3: the file ends")));
  EXPECT_THAT(difc_of(keep("difc_file", table, false, true)), ElementsAre(1.5, 2));
  EXPECT_THROW(keep("difc_file", table, false), Error);
}

TEST_F(PixelFile, ATableThatVersion1ReadOtherwiseIsKeptApart) {
  const char* table = "id,l2,two_theta,phi\n7,4,90,90\n8,4,90,0\n";
  EXPECT_NEAR(BankGeometry(keep("position_file", table, false), 0).at(0).position[1], 4, 1e-9);
  EXPECT_TRUE(problems_.empty());
  EXPECT_EQ(BankGeometry(keep("position_file", table, true), 0).at(0).position[1], 0);
  EXPECT_THAT(problems_, ElementsAre(HasSubstr("pixels.csv: an azimuth is not applied")));
}

}  // namespace
}  // namespace halvard

# HDF5 is linked statically. Debian's shared library loads some 30 others, through libcurl, and
# every one of a facility's thousands of processes would pay for them as it starts.
pkg_check_modules(hdf5 REQUIRED hdf5)
find_library(HDF5_ARCHIVE libhdf5.a HINTS ${hdf5_LIBRARY_DIRS} REQUIRED)
find_library(SZIP_ARCHIVE libsz.a REQUIRED)
find_library(AEC_ARCHIVE libaec.a REQUIRED)
find_library(ZLIB_LIBRARY z REQUIRED)
target_include_directories(halvard_dependencies SYSTEM INTERFACE ${hdf5_INCLUDE_DIRS})
target_link_libraries(halvard_dependencies INTERFACE ${HDF5_ARCHIVE} ${SZIP_ARCHIVE} ${AEC_ARCHIVE}
                                                     ${ZLIB_LIBRARY})

# `make package` builds a relocatable tarball and a .deb. Both bundle SentencePiece, which Debian's
# base system lacks. s3:// URLs need the system's libcurl, so that it gets the system's security updates.
set(documentation_directory share/doc/farpipe)

install(TARGETS farpipe DESTINATION bin)
install(TARGETS farpipe_http farpipe_tokenizer DESTINATION lib/farpipe)
# One search path serves the build tree and the installation. To rewrite it at install time, CMake
# would pad it with empty entries, which the loader reads as the current directory.
set_target_properties(farpipe farpipe_http farpipe_tokenizer PROPERTIES BUILD_WITH_INSTALL_RPATH ON
                      INSTALL_RPATH "$ORIGIN/../lib/farpipe;$ORIGIN")
foreach(name sentencepiece sentencepiece_train)
  find_file(${name}_LIBRARY lib${name}.so.0 PATH_SUFFIXES lib/${CMAKE_LIBRARY_ARCHITECTURE} lib
            REQUIRED)
  file(REAL_PATH ${${name}_LIBRARY} library_path)
  install(FILES ${library_path} DESTINATION lib/farpipe RENAME lib${name}.so.0)
endforeach()

install(FILES packaging/farpipe-worker@.service DESTINATION lib/systemd/system)
install(FILES packaging/modules-load.conf DESTINATION lib/modules-load.d RENAME farpipe.conf)
install(FILES packaging/sysctl.conf DESTINATION lib/sysctl.d RENAME 30-farpipe.conf)
install(DIRECTORY configs DESTINATION share/farpipe)
install(PROGRAMS scripts/build_corpus.py DESTINATION share/farpipe/scripts)
install(DIRECTORY docs journal DESTINATION ${documentation_directory})
install(FILES README.md CHANGELOG.md CONTRIBUTING.md LICENSE DESTINATION ${documentation_directory})

# The licences of the libraries that are linked statically or bundled.
file(STRINGS packages.txt library_lines REGEX "^build .*-dev$")
foreach(line ${library_lines})
  string(REPLACE "build " "" package ${line})
  install(FILES /usr/share/doc/${package}/copyright OPTIONAL RENAME ${package}.copyright
          DESTINATION ${documentation_directory}/third-party)
endforeach()

set(CPACK_GENERATOR TGZ DEB)
set(CPACK_PACKAGE_FILE_NAME farpipe-${PROJECT_VERSION}-linux-x86_64)
set(CPACK_PACKAGE_CONTACT "The farpipe authors")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Pipeline-parallel language model training over slow links")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION science)
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${PROJECT_SOURCE_DIR}/packaging/postinst)
# dpkg-shlibdeps would also list the bundled SentencePiece.
execute_process(COMMAND getconf GNU_LIBC_VERSION OUTPUT_VARIABLE glibc_description)
string(REGEX MATCH "[0-9.]+" glibc_version "${glibc_description}")
set(CPACK_DEBIAN_PACKAGE_DEPENDS "libc6 (>= ${glibc_version}), libgcc-s1, libstdc++6")
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS "ca-certificates, libcurl4")
include(CPack)

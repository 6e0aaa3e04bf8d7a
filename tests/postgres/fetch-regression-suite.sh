#!/bin/sh
# Unpacks the regression suite of the installed Debian package postgresql-15 into the directory $1,
# unless it is there. It needs no privileges and does not change the system's APT state.
set -eu
suite_directory=$1
# A newer suite tests for crashes that the installed version still has.
version=$(dpkg-query --show --showformat '${source:Version}' postgresql-15)
marker_name=version-$version-$(cksum <"$0" | cut -d " " -f 1)
[ ! -e "$suite_directory/$marker_name" ] || exit 0

work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory"
mkdir -p sources lists/partial cache
sed 's/^Types: deb$/Types: deb-src/' /etc/apt/sources.list.d/debian.sources >sources/debian.sources
run_apt() {
  apt-get -qq -o Dir::Etc::SourceList=/dev/null -o Dir::Etc::SourceParts="$PWD/sources" \
    -o Dir::State::Lists="$PWD/lists" -o Dir::Cache="$PWD/cache" -o APT::Sandbox::User="$(id -un)" "$@"
}
run_apt update
run_apt source --download-only "postgresql-15=$version"
tar -xf postgresql-15_*.orig.tar.bz2 --strip-components 3 --wildcards '*/src/test/regress'

# Only a superuser can make the server read a file, so psql sends the tables' data instead. psql
# echoes its input, so the expected output changes in the same way.
sed -i -E "s/^COPY ([a-z0-9_]+) FROM :'filename';/\\\\set copy_command '\\\\\\\\copy \\1 FROM ' :'filename'\\n:copy_command/" \
  regress/sql/*.sql regress/expected/*.out
# Without a superuser, the SET ROLE before this statement fails. It then calls a cast function that the suite
# expects to be refused, which occasionally crashes a stock server.
sed -i '/^UPDATE FKTABLE SET ftest2 = 2; -- fails$/d' regress/sql/foreign_key.sql
# A branch stores unlogged relations as logged ones, so both servers get those.
sed -i -E 's/\b(CREATE|INTO) UNLOGGED\b/\1/I; s/\bSET UNLOGGED\b/SET LOGGED/I' regress/sql/*.sql
# Only a branch permits this clause to a role that is no superuser. tests/system/postgres/logical_replication.rs tests it.
sed -i 's/ FOR ALL TABLES//' regress/sql/publication.sql
touch "regress/$marker_name"
rm -rf "$suite_directory"
mv regress "$suite_directory"

#!/bin/sh
# Generates a Rails application with a foreign key and fixtures, and runs its tests under `pagefork branch run`.
# $1 is sqlite3 or postgresql.
set -eu
initializer=$(realpath "$(dirname "$0")/../../examples/rails/pagefork.rb")
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT

rails new "$directory/shop" --quiet --api --minimal --skip-bundle --skip-git --skip-listen --database "$1"
cd "$directory/shop"
# Only Debian's packages of these gems are installed.
printf 'gem "%s"\n' railties activerecord pg sqlite3 >Gemfile
rm -f Gemfile.lock
cp "$initializer" config/initializers/
bin/rails generate model author name:string
bin/rails generate model book title:string author:references
cat >test/models/book_test.rb <<'RUBY'
require "test_helper"

class BookTest < ActiveSupport::TestCase
  test "load fixtures with a foreign key" do
    assert_equal authors(:one), books(:one).author
  end

  test "enforce the foreign key" do
    assert_raises(ActiveRecord::InvalidForeignKey) { authors(:one).delete }
  end
end
RUBY

export RAILS_ENV=test PARALLEL_WORKERS=1
bin/rails db:migrate
bin/rails test 2>&1
pagefork sql "$PAGEFORK_TENANT" "$PAGEFORK_BRANCH" --json "SELECT count(*) FROM books" | grep -F '[[2]]'

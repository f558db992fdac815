# frozen_string_literal: true

# Inserts rows through ActiveRecord. ../../doc.go describes the protocol.

require 'active_record'
require 'json'

ActiveRecord::Base.establish_connection(adapter: 'postgresql', database: ENV.fetch('PGDATABASE'))

# A row of the table under test.
class History < ActiveRecord::Base
  self.table_name = 'history'
  self.record_timestamps = false
end

SETUPS = {
  'activerecord-insert' => ->(row) { History.insert!(row).first['id'] },
  'activerecord-create' => ->(row) { History.create!(row).id }
}.freeze

def parse(line)
  workflow_id, seq, kind, payload, blob, tags = line.chomp.split("\t")
  { workflow_id: workflow_id, seq: Integer(seq), kind: kind.presence,
    payload: JSON.parse(payload), blob: [blob].pack('H*'), tags: tags.split('|') }
end

def describe(error)
  code = error.cause.try(:result)&.error_field(PG::PG_DIAG_SQLSTATE)
  "#{code || '-'} #{error.message}".tr("\n", ' ')
end

insert = SETUPS.fetch(ARGV.first)
$stdout.sync = true
$stdin.each_line do |line|
  # Rails checks a connection out for each request.
  puts "ok #{History.connection_pool.with_connection { insert.call(parse(line)) }}"
rescue ActiveRecord::ActiveRecordError => e
  puts "error #{describe(e)}"
end

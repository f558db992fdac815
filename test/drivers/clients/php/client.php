<?php

// Inserts rows through PDO or Laravel. ../../doc.go describes the protocol.

declare(strict_types=1);

use Illuminate\Database\Capsule\Manager;
use Illuminate\Database\Connection;
use Illuminate\Database\PostgresConnection;
use Illuminate\Database\QueryException;

const INSERT = 'INSERT INTO history (workflow_id, seq, kind, payload, blob, tags)
    VALUES (:workflow_id, :seq, :kind, :payload, :blob, :tags)';

// Keeps one connection, and opens another after it has broken.
function usePdo(bool $emulate, ?string $sequence): Closure
{
    $pdo = null;
    return function (array $row) use (&$pdo, $emulate, $sequence) {
        if (!str_starts_with($pdo?->getAttribute(PDO::ATTR_CONNECTION_STATUS) ?? '', 'Connection OK')) {
            $pdo = new PDO('pgsql:', options: [PDO::ATTR_EMULATE_PREPARES => $emulate]);
        }
        $pdo->prepare(INSERT)->execute($row);
        return $pdo->lastInsertId($sequence);
    };
}

// The remedy in docs/compatibility.md: drop a lost connection, but do not run the query again.
function forbidResending(): void
{
    Connection::resolverFor('pgsql', fn (...$args) => new class (...$args) extends PostgresConnection {
        protected function tryAgainIfCausedByLostConnection(QueryException $e, $query, $bindings, Closure $callback)
        {
            if ($this->causedByLostConnection($e->getPrevious())) {
                $this->disconnect();
            }
            throw $e;
        }
    });
}

function useLaravel(bool $resend): Closure
{
    require 'Illuminate/Database/autoload.php';
    if (!$resend) {
        forbidResending();
    }
    $capsule = new Manager();
    $capsule->addConnection([
        'driver' => 'pgsql',
        'host' => getenv('PGHOST'),
        'port' => getenv('PGPORT'),
        'database' => getenv('PGDATABASE'),
        'charset' => 'utf8',
        'schema' => 'public',
    ]);
    return fn (array $row) => $capsule->getConnection()->table('history')->insertGetId($row);
}

function parse(string $line): array
{
    [$workflowId, $seq, $kind, $payload, $blob, $tags] = explode("\t", rtrim($line, "\n"));
    $quoted = array_map(fn ($tag) => '"' . addcslashes($tag, '"\\') . '"', explode('|', $tags));
    return [
        'workflow_id' => $workflowId,
        'seq' => (int) $seq,
        'kind' => $kind === '' ? null : $kind,
        'payload' => $payload,
        'blob' => "\\x$blob",
        'tags' => '{' . implode(',', $quoted) . '}',
    ];
}

$insert = match ($argv[1]) {
    'pdo' => usePdo(emulate: false, sequence: null),
    'pdo-sequence' => usePdo(emulate: false, sequence: 'history_id_seq'),
    'pdo-emulated' => usePdo(emulate: true, sequence: null),
    'laravel' => useLaravel(resend: true),
    'laravel-no-resend' => useLaravel(resend: false),
};
while (($line = fgets(STDIN)) !== false) {
    try {
        $reply = 'ok ' . $insert(parse($line));
    } catch (PDOException $error) {
        $reply = "error {$error->getCode()} {$error->getMessage()}";
    }
    echo strtr($reply, "\n", ' '), "\n";
}

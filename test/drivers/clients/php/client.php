<?php

// Inserts rows through PDO or Laravel. ../../doc.go describes the protocol.

declare(strict_types=1);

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

function useLaravel(): Closure
{
    require 'Illuminate/Database/autoload.php';
    $capsule = new Illuminate\Database\Capsule\Manager();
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
    'laravel' => useLaravel(),
};
while (($line = fgets(STDIN)) !== false) {
    try {
        $reply = 'ok ' . $insert(parse($line));
    } catch (PDOException $error) {
        $reply = "error {$error->getCode()} {$error->getMessage()}";
    }
    echo strtr($reply, "\n", ' '), "\n";
}
